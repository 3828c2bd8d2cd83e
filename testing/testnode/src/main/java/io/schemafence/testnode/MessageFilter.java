package io.schemafence.testnode;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;

/** Partitions a node without root access, through Cassandra's message sinks. Created over JMX on first use. */
public final class MessageFilter implements MessageFilterMBean {
    private volatile Set<String> blockedAddresses = Set.of();
    private volatile Set<Verb> blockedVerbs = Set.of();

    public MessageFilter() {
        MessagingService messaging = MessagingService.instance();
        messaging.inboundSink.add(message -> isAllowed(message.from()) && !blockedVerbs.contains(message.verb()));
        messaging.outboundSink.add((message, peer, connectionType) -> isAllowed(peer));
    }

    @Override
    public void blockPeers(List<String> addresses) {
        blockedAddresses = Set.copyOf(addresses);
    }

    @Override
    public void blockVerbs(List<String> verbs) {
        blockedVerbs = verbs.stream().map(Verb::valueOf).collect(Collectors.toUnmodifiableSet());
    }

    private boolean isAllowed(InetAddressAndPort peer) {
        return !blockedAddresses.contains(peer.getAddress().getHostAddress());
    }
}
