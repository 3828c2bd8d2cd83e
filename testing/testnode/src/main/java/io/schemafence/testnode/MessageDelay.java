package io.schemafence.testnode;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;

/** Queues messages in Cassandra's inbound sink. Created over JMX. Thread-safe. */
public final class MessageDelay implements MessageDelayMBean {
    private final Map<String, List<Message<?>>> messagesByVerb = new HashMap<>();

    public MessageDelay() {
        MessagingService.instance().inboundSink.add(message -> !tryDelayMessage(message));
    }

    @Override
    public synchronized void delayVerb(String verb) {
        messagesByVerb.putIfAbsent(verb, new ArrayList<>());
    }

    @Override
    public synchronized int countMessages(String verb) {
        return messagesByVerb.getOrDefault(verb, List.of()).size();
    }

    @Override
    public synchronized void releaseVerb(String verb) {
        for (Message<?> message : messagesByVerb.getOrDefault(verb, List.of())) {
            message.verb()
                    .stage
                    .execute(() -> MessagingService.instance().inboundSink.accept(message));
        }
        messagesByVerb.remove(verb);
    }

    private synchronized boolean tryDelayMessage(Message<?> message) {
        List<Message<?>> messages = messagesByVerb.get(message.verb().name());
        return messages != null && messages.add(message);
    }
}
