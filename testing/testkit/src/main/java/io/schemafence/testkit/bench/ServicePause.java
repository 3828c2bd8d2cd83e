package io.schemafence.testkit.bench;

/** Delimits a control window, in which all agents and managers are stopped by SIGSTOP. */
public interface ServicePause {
    /** Returns when the services have just been stopped. */
    void awaitStart();

    /** Returns when the services have just been resumed. */
    void awaitEnd();
}
