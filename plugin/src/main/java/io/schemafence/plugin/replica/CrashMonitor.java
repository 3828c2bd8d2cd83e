package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.node.DrainHook;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.CrashLedgerFile;
import io.schemafence.protocol.plugin.WitnessState;
import io.schemafence.protocol.plugin.WitnessedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.cassandra.config.Config;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.gms.ApplicationState;
import org.apache.cassandra.gms.EndpointState;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.gms.HeartBeatState;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.KeyspaceParams;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;

/** Detects that the previous process ended without a drain, and keeps the {@link CrashLedger} current and durable. Thread-safe. */
final class CrashMonitor implements AutoCloseable {
    /** How long after the start a running peer may still be unknown to gossip. */
    private static final Duration GOSSIP_TIMEOUT = Duration.ofSeconds(10);

    private final long startNanos = System.nanoTime();
    private final DrainHook drainHook = new DrainHook(this::saveFinalState);
    private final Path file;
    private final CrashLedger ledger;
    private final int baseGeneration;
    private CrashLedgerFile saved;
    private volatile boolean closed;
    private volatile boolean checked;

    private CrashMonitor(Path file, CrashLedgerFile saved) {
        this.file = file;
        this.saved = saved;
        ledger = new CrashLedger(saved);
        baseGeneration =
                saved.getRunning() || saved.getBaseGeneration() == 0 ? getOwnGeneration() : saved.getBaseGeneration();
    }

    /** A corrupt file counts as a crash without survivors. */
    static CrashMonitor open(Path directory) throws IOException {
        Path file = directory.resolve("crashes");
        CrashLedgerFile saved = LedgerFiles.readMessage(file, CrashLedgerFile.parser())
                .orElse(CrashLedgerFile.newBuilder().setRunning(true).build());
        CrashMonitor monitor = new CrashMonitor(file, saved);
        if (saved.getRunning()) {
            // Cassandra flushes each metadata log entry, so the node knows every table that it has written to.
            ClusterMetadata metadata = ClusterMetadata.current();
            Function<String, ImmutableRangeSet<Long>> sharedRanges = LocalReplica.indexSharedRanges(metadata);
            monitor.ledger.recordCrash(LocalReplica.streamTables(metadata)
                    .filter(table -> !saved.getSyncsEachWrite() || !getKeyspaceParams(metadata, table).durableWrites)
                    .collect(Collectors.toMap(table -> table.id, table -> sharedRanges.apply(table.keyspace))));
        }
        monitor.drainHook.registerHook();
        return monitor;
    }

    CrashLedger getLedger() {
        return ledger;
    }

    /** Returns whether the gaps no longer wait for gossip about the survivors. */
    boolean isChecked() {
        return checked;
    }

    /** Returns this monitor's part of the node's gossip state. */
    WitnessState getPublishedState() {
        return WitnessState.newBuilder()
                .setBaseGeneration(baseGeneration)
                .setHasLostData(checked && !ledger.getTableIds().isEmpty())
                .build();
    }

    void checkPeers(ClusterMetadata metadata) throws IOException {
        boolean isStarting = System.nanoTime() - startNanos < GOSSIP_TIMEOUT.toNanos();
        Map<Integer, CrashLedger.Peer> peers = new HashMap<>();
        ClusterMembers.streamMemberIds(metadata)
                .filter(id -> !id.equals(metadata.myNodeId()))
                .forEach(id -> DiskWitness.getGossipState(metadata.directory.endpoint(id))
                        .map(state -> describePeer(state, metadata))
                        .filter(peer -> peer.generation() > 0)
                        .ifPresent(peer -> peers.put(id.id(), peer)));
        ledger.observePeers(peers, isStarting);
        closeSafeRanges(metadata);
        saveChanges();
        checked = !isStarting || !ledger.hasUnconfirmedPeers();
    }

    List<DataGap> describeGaps(ClusterMetadata metadata) {
        List<DataGap> described = new ArrayList<>();
        ledger.getTableIdsByGap().forEach((gap, tableIds) -> {
            List<ByteString> survivors = ClusterMembers.streamMemberIds(metadata)
                    .filter(id -> gap.survivorIds().contains(id.id()))
                    .map(id -> ClusterMembers.getHostId(metadata, id))
                    .toList();
            TableGap loss = TableGap.forLoss(DataGap.Cause.CRASHED, gap.ranges(), false);
            GapDescriptions.describeGaps(Maps.asMap(tableIds, id -> loss), metadata)
                    .forEach(each -> described.add(
                            each.toBuilder().addAllSurvivorHostIds(survivors).build()));
        });
        return described;
    }

    private void closeSafeRanges(ClusterMetadata metadata) {
        Function<String, ImmutableRangeSet<Long>> sharedRanges = LocalReplica.indexSharedRanges(metadata);
        ledger.getTableIdsByGap().forEach((gap, tableIds) -> {
            Map<ReplicationParams, ImmutableRangeSet<Long>> safeRanges = new HashMap<>();
            tableIds.forEach(id -> {
                TableMetadata table = metadata.schema.getTableMetadata(id);
                ledger.closeRanges(
                        id,
                        table == null
                                ? TokenRanges.WHOLE_RING
                                : safeRanges.computeIfAbsent(
                                        getKeyspaceParams(metadata, table).replication,
                                        replication -> findRangesAtRisk(metadata, replication, gap.survivorIds())
                                                .intersection(sharedRanges.apply(table.keyspace))
                                                .complement()));
            });
        });
    }

    /** Returns the ranges in which a backup could use this node without a survivor. Of two replicas, it needs only one. */
    private static ImmutableRangeSet<Long> findRangesAtRisk(
            ClusterMetadata metadata, ReplicationParams replication, Set<Integer> survivorIds) {
        Predicate<InetAddressAndPort> sharesQuorum = LocalReplica.selectQuorumPeers(metadata, replication);
        return LocalReplica.toTokenSet(metadata.placement(replication).reads.endpoints.stream()
                .filter(replicas -> {
                    List<Integer> peerIds = replicas.endpoints().stream()
                            .filter(sharesQuorum)
                            .map(endpoint -> metadata.directory.peerId(endpoint).id())
                            .filter(id -> id != metadata.myNodeId().id())
                            .toList();
                    return peerIds.size() == 1 || !survivorIds.containsAll(peerIds);
                })
                .map(replicas -> replicas.range())
                .toList());
    }

    private static KeyspaceParams getKeyspaceParams(ClusterMetadata metadata, TableMetadata table) {
        return metadata.schema.getKeyspaceMetadata(table.keyspace).params;
    }

    private static CrashLedger.Peer describePeer(EndpointState state, ClusterMetadata metadata) {
        HeartBeatState heartbeat = state.getHeartBeatState();
        WitnessState published = DiskWitness.readWitnessState(state);
        WitnessedNode self = published.getPeersMap().get(metadata.myNodeId().id());
        return new CrashLedger.Peer(
                heartbeat.getGeneration(),
                published.getBaseGeneration(),
                heartbeat.getHeartBeatVersion(),
                state.isAlive(),
                Gossiper.isShutdown(state.getApplicationState(ApplicationState.STATUS_WITH_PORT)),
                self != null && self.getGeneration() == getOwnGeneration());
    }

    private static int getOwnGeneration() {
        return Gossiper.instance.getCurrentGenerationNumber(FBUtilities.getBroadcastAddressAndPort());
    }

    private synchronized void saveChanges() throws IOException {
        CrashLedgerFile content = ledger.toStored()
                .setRunning(!closed && !StorageService.instance.isDrained())
                .setSyncsEachWrite(DatabaseDescriptor.getCommitLogSync() != Config.CommitLogSync.periodic)
                .setBaseGeneration(baseGeneration)
                .build();
        if (!content.equals(saved)) {
            LedgerFiles.writeMessage(file, content);
            saved = content;
        }
    }

    private synchronized void saveFinalState() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            saveChanges();
        } catch (IOException e) {
            PluginThreads.logFailure("Cannot write " + file + ", so the next start will assume a crash", e);
        }
    }

    @Override
    public void close() {
        saveFinalState();
        drainHook.close();
    }
}
