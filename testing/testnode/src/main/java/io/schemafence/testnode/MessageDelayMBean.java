package io.schemafence.testnode;

/** Delays the received messages of one verb. */
public interface MessageDelayMBean {
    void delayVerb(String verb);

    int countMessages(String verb);

    /** Delivers the delayed messages of {@code verb}, and delays no further ones. */
    void releaseVerb(String verb);
}
