package io.schemafence.manager.continuous;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.ReuseSources;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Derives each agent's {@code ConfigureLog} request from one catalog state. Not thread-safe. */
public final class LogRequests {
    private final Map<BackupId, Map<ByteString, BlobReference>> nodeManifests = new HashMap<>();
    private final CatalogState state;
    private final Function<BlobReference, RootManifest> manifestReader;
    private final Optional<LogPolicy> policy;
    private final List<BackupEntry> baseBackups;

    public LogRequests(CatalogState state, Function<BlobReference, RootManifest> manifestReader) {
        this.state = state;
        this.manifestReader = manifestReader;
        policy = state.sessions().findNewest().flatMap(session -> LogPolicies.combinePolicies(state.managerPolicies()));
        baseBackups =
                state.selectBaseBackups(policy.map(state::listLoggedSelections).orElse(List.of()));
    }

    /** Returns whether the requests make the agents store their logs. */
    public boolean isLogEnabled() {
        return policy.isPresent();
    }

    public ConfigureLogRequest createRequest(HostId hostId) {
        if (policy.isEmpty()) {
            return createStopRequest(state, hostId);
        }
        List<TableSelection> selections = state.listLoggedSelections(policy.get());
        ReuseSources sources = state.reuse().selectSources(baseBackups, selections, hostId);
        ConfigureLogRequest.Builder request = createStopRequest(state, hostId).toBuilder()
                .setSessionId(state.sessions().findNewest().orElseThrow().value())
                .addAllOpenSessionIds(state.sessions().open().keySet().stream()
                        .map(SessionId::value)
                        .toList())
                .addAllBaseManifests(sources.baseBackups().stream()
                        .map(backup -> nodeManifests
                                .computeIfAbsent(backup.id(), id -> readNodeManifests(backup))
                                .get(hostId.toBytes()))
                        .filter(Objects::nonNull)
                        .toList())
                .addAllDamagedKeys(sources.damagedKeys())
                .setPaused(state.schedulePaused())
                .setMaxBytesPerSecond(Objects.requireNonNullElse(state.rateLimitBytesPerSecond(), 0L))
                .setMaxBaseAgeMillis(policy.get().baseAge().toMillis());
        selections.forEach(selection -> request.addSelectionsBuilder()
                .addAllIncludes(selection.includes())
                .addAllExcludes(selection.excludes()));
        return request.build();
    }

    static ConfigureLogRequest createStopRequest(CatalogState state, HostId hostId) {
        return ConfigureLogRequest.newBuilder()
                .setHostId(hostId.toBytes())
                .setCatalogPosition(state.position())
                .build();
    }

    private Map<ByteString, BlobReference> readNodeManifests(BackupEntry backup) {
        try {
            return manifestReader.apply(backup.requireResult().rootManifest()).getNodesList().stream()
                    .collect(Collectors.toMap(node -> node.getNode().getHostId(), SavedNode::getManifest));
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            // Nothing pins the backup, so cleanup may have deleted it. The next backup records real damage.
            return Map.of();
        }
    }
}
