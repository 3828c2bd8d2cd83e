package io.schemafence.manager.backup;

import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import io.schemafence.manager.coverage.CoverageCheck;
import io.schemafence.manager.coverage.SavedReplica;
import io.schemafence.manager.eventloop.HedgedCall;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.RoleCopy;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.ReadRolesRequest;
import io.schemafence.protocol.plugin.ReadRolesResponse;
import io.schemafence.protocol.plugin.TableImage;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.ObjectKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the roles and grants of nodes that are up but were not saved, through nodes that were. system_auth has one
 * replica by default, so any missing agent would otherwise cost some roles. Runs on the event loop.
 */
final class RoleCopier {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoleCopier.class);
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);
    /** Ends the wait for a node that is paused or cut off, and that Cassandra has not marked down yet. */
    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    private static final int MAX_READER_COUNT = 3;

    /** {@code stored} begins with the answer, and so is not bounded by {@link #TIMEOUT}. */
    private record Copy(
            Duration startTime, CompletableFuture<ReadRolesResponse> read, CompletableFuture<RoleCopy> stored) {}

    private final BackupContext context;
    private final NodeGroup nodes;
    private final Map<ReadRolesRequest, Copy> copies = new HashMap<>();
    private boolean warned;

    RoleCopier(BackupContext context, NodeGroup nodes) {
        this.context = context;
        this.nodes = nodes;
    }

    /** Starts the copies that the backup needs if every node of the round is saved. */
    void startCopies(CapturedMetadata metadata) {
        PlacementHistory history = metadata.response().getPlacementHistory();
        Map<HostId, SavedReplica> saved = SlowNodeRule.describeReplicas(nodes.streamRound(), history);
        Set<ByteString> missingHostIds = metadata.response().getMembersList().stream()
                .map(ClusterMember::getHostId)
                .filter(hostId -> !saved.containsKey(HostId.fromBytes(hostId)))
                .collect(Collectors.toSet());
        if (!missingHostIds.isEmpty()) {
            CoverageCheck check = new CoverageCheck(history);
            List<String> keyspaces = List.of(SystemKeyspaces.AUTH);
            createRequests(check.computeCoverage(keyspaces, saved), check.computeOwnership(keyspaces), missingHostIds)
                    .forEach(this::startCopy);
        }
    }

    /** Returns the stored copies that {@code root} needs for complete roles and that Cassandra could provide. */
    List<RoleCopy> awaitCopies(RootManifest root) throws InterruptedException {
        Set<ByteString> missingHostIds = root.getMissingNodesList().stream()
                .map(missing -> missing.getNode().getHostId())
                .collect(Collectors.toSet());
        List<ReadRolesRequest> requests =
                createRequests(root.getKeyspaceCoverageList(), root.getOwnershipList(), missingHostIds);
        requests.forEach(this::startCopy);
        List<Copy> started =
                requests.stream().map(copies::get).filter(Objects::nonNull).toList();
        context.loop.runUntil(() -> started.stream()
                .allMatch(copy -> copy.read().isDone() || context.loop.hasElapsed(TIMEOUT, copy.startTime())));
        List<RoleCopy> stored = new ArrayList<>();
        for (Copy copy : started) {
            if (copy.read().isDone() && !copy.read().isCompletedExceptionally()) {
                stored.add(context.awaitResult(copy.stored()));
            }
        }
        if (stored.size() < requests.size() && !warned) {
            warned = true;
            LOGGER.warn(
                    "Backup {} lacks some roles, of {} nodes: {}",
                    context.id,
                    requests.size() - stored.size(),
                    describeFirstFailure(started));
        }
        return stored;
    }

    private static String describeFirstFailure(List<Copy> started) {
        return started.stream()
                .map(Copy::read)
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(read -> read.handle((response, failure) -> String.valueOf(failure.getMessage()))
                        .join())
                .findFirst()
                .orElse("no answer within " + TIMEOUT.toSeconds() + " s");
    }

    /** A copy that has failed or timed out is tried again only in a long backup. */
    private void startCopy(ReadRolesRequest request) {
        Copy earlier = copies.get(request);
        boolean isUsable = earlier != null
                && ((earlier.read().isDone() && !earlier.read().isCompletedExceptionally())
                        || !context.loop.hasElapsed(TIMEOUT.multipliedBy(2), earlier.startTime()));
        List<String> endpoints = nodes.streamRound()
                .limit(MAX_READER_COUNT)
                .map(NodeDriver::getEndpoint)
                .toList();
        if (!isUsable && !endpoints.isEmpty()) {
            CompletableFuture<ReadRolesResponse> read = HedgedCall.start(
                    context.loop,
                    endpoints,
                    HEDGE_DELAY,
                    endpoint -> context.dependencies.agents().readRoles(endpoint, request));
            copies.put(
                    request,
                    new Copy(context.loop.getTime(), read, read.thenCompose(response -> storeCopy(request, response))));
        }
    }

    private static List<ReadRolesRequest> createRequests(
            List<KeyspaceCoverage> coverages, List<KeyspaceOwnership> ownerships, Set<ByteString> missingHostIds) {
        ImmutableRangeSet<Long> rangesAtRisk = TokenRanges.toRangeSet(coverages.stream()
                .filter(coverage -> coverage.getKeyspacesList().contains(SystemKeyspaces.AUTH))
                .flatMap(coverage -> coverage.getRangesAtRiskList().stream())
                .toList());
        return ownerships.stream()
                .filter(ownership -> ownership.getKeyspacesList().contains(SystemKeyspaces.AUTH))
                .flatMap(ownership -> ownership.getNodesList().stream())
                .filter(node -> missingHostIds.contains(node.getHostId())
                        && !rangesAtRisk
                                .intersection(TokenRanges.toRangeSet(node.getRangesList()))
                                .isEmpty())
                .map(node -> ReadRolesRequest.newBuilder()
                        .setHostId(node.getHostId())
                        .addAllRanges(node.getRangesList())
                        .build())
                .toList();
    }

    private CompletableFuture<RoleCopy> storeCopy(ReadRolesRequest request, ReadRolesResponse response) {
        return LoopFutures.collectResults(response.getImagesList().stream()
                        .map(image -> CompletableFuture.supplyAsync(
                                () -> storeImage(image), context.dependencies.storeExecutor()))
                        .toList())
                .thenApply(entries -> RoleCopy.newBuilder()
                        .setHostId(request.getHostId())
                        .addAllEntries(entries)
                        .build());
    }

    private DataEntry storeImage(TableImage image) {
        ByteString content = image.getContent();
        String name = "memtable-" + ObjectKeys.createToken();
        StoredFile.Builder file =
                StoredFile.newBuilder().setName(name + ".image").setSize(content.size());
        for (int offset = 0; offset < content.size(); offset += Extents.MAX_LENGTH) {
            file.addExtentsBuilder()
                    .setBlob(Blobs.write(
                            context.dependencies.store(),
                            () -> ObjectKeys.createBackupKey(context.writerId, "roles"),
                            content.substring(offset, Math.min(content.size(), offset + Extents.MAX_LENGTH))
                                    .toByteArray()));
        }
        return image.getEntry().toBuilder().setName(name).addFiles(file).build();
    }
}
