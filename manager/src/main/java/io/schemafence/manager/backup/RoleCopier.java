package io.schemafence.manager.backup;

import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.HedgedCall;
import io.schemafence.protocol.format.RoleCopy;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ReadRolesRequest;
import io.schemafence.protocol.plugin.ReadRolesResponse;
import io.schemafence.protocol.plugin.TableImage;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.ObjectKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the roles and grants of nodes that are up but were not saved, through nodes that were. system_auth has one
 * replica by default, so any missing agent would otherwise cost some roles.
 */
final class RoleCopier {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoleCopier.class);
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);
    /** Ends the wait for a node that is paused or cut off, and that Cassandra has not marked down yet. */
    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    private static final int MAX_READER_COUNT = 3;

    private RoleCopier() {}

    /** Returns the stored copies that {@code root} needs for complete roles and that Cassandra could provide. */
    static List<RoleCopy> copyMissingRoles(BackupContext context, RootManifest root) throws InterruptedException {
        List<String> endpoints = root.getNodesList().stream()
                .limit(MAX_READER_COUNT)
                .map(SavedNode::getNode)
                .map(node -> context.dependencies
                        .cluster()
                        .getEndpoint(HostId.fromBytes(node.getHostId()), node.getAddress()))
                .toList();
        Map<ByteString, CompletableFuture<Optional<ReadRolesResponse>>> reads = new LinkedHashMap<>();
        for (ReadRolesRequest request : endpoints.isEmpty() ? List.<ReadRolesRequest>of() : createRequests(root)) {
            reads.put(
                    request.getHostId(),
                    HedgedCall.start(
                                    context.loop,
                                    endpoints,
                                    HEDGE_DELAY,
                                    endpoint -> context.dependencies.agents().readRoles(endpoint, request))
                            .thenApply(Optional::of)
                            .exceptionally(failure -> {
                                LOGGER.warn("Backup {} lacks some roles: {}", context.id, failure.getMessage());
                                return Optional.empty();
                            }));
        }
        Duration startTime = context.loop.getTime();
        context.loop.runUntil(() -> reads.values().stream().allMatch(CompletableFuture::isDone)
                || context.loop.hasElapsed(TIMEOUT, startTime));
        List<RoleCopy> copies = new ArrayList<>();
        reads.forEach((hostId, read) ->
                read.getNow(Optional.empty()).ifPresent(response -> copies.add(storeCopy(context, hostId, response))));
        return copies;
    }

    private static List<ReadRolesRequest> createRequests(RootManifest root) {
        ImmutableRangeSet<Long> rangesAtRisk = TokenRanges.toRangeSet(root.getKeyspaceCoverageList().stream()
                .filter(coverage -> coverage.getKeyspacesList().contains(SystemKeyspaces.AUTH))
                .flatMap(coverage -> coverage.getRangesAtRiskList().stream())
                .toList());
        Set<ByteString> missingHostIds = root.getMissingNodesList().stream()
                .map(missing -> missing.getNode().getHostId())
                .collect(Collectors.toSet());
        return root.getOwnershipList().stream()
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

    private static RoleCopy storeCopy(BackupContext context, ByteString hostId, ReadRolesResponse response) {
        RoleCopy.Builder copy = RoleCopy.newBuilder().setHostId(hostId);
        for (TableImage image : response.getImagesList()) {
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
            copy.addEntries(image.getEntry().toBuilder().setName(name).addFiles(file));
        }
        return copy.build();
    }
}
