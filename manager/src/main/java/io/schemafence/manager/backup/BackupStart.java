package io.schemafence.manager.backup;

import com.google.common.util.concurrent.Futures;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogState;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/**
 * The start record of a backup, which one thread appends while another already takes the snapshots. Thread-safe.
 *
 * <p>Those snapshots use the pins of a record that is proposed for the position after the cached state. A cleanup of that
 * state keeps what the pins name, and a later one sees the record. If the record does not get that position, they are
 * discarded.
 */
public final class BackupStart {
    final BackupRequest request;
    final List<ClusterMember> members;
    final Instant requestTime;
    /** Completes with true once every reader sees the proposed record, or with false if it does not start the backup. */
    final CompletableFuture<Boolean> created = new CompletableFuture<>();
    /** Like {@link #created}, but after the record's mirror. */
    final CompletableFuture<Boolean> durable = new CompletableFuture<>();

    final CompletableFuture<CatalogState> result = new CompletableFuture<>();

    private final Catalog catalog;
    private final Function<CatalogState, Optional<CatalogEvent>> eventFactory;
    private final Optional<Catalog.Proposal> proposal;

    /** Only bounded snapshots overlap the record. A large upload belongs under the backup's ID, where it is resumed. */
    BackupStart(
            Catalog catalog,
            BackupRequest request,
            List<ClusterMember> members,
            Instant requestTime,
            Function<CatalogState, Optional<CatalogEvent>> eventFactory) {
        this.catalog = catalog;
        this.request = request;
        this.members = members;
        this.requestTime = requestTime;
        this.eventFactory = eventFactory;
        proposal = catalog.proposeRecord(request.actor(), eventFactory)
                .filter(proposed -> WaitPolicy.hasOptionalCuts(proposed.getNextState(), request.id()));
    }

    /** Returns the state after the proposed record, or empty if the snapshots must wait for {@link #appendRecord}. */
    public Optional<CatalogState> findProposedState() {
        return proposal.map(Catalog.Proposal::getNextState);
    }

    /** Appends the record, unless the request's ID has one already. {@link #getState} has the outcome. */
    public void appendRecord() {
        try {
            Optional<CatalogState> appended =
                    proposal.flatMap(proposed -> catalog.tryAppend(proposed, () -> created.complete(true)));
            created.complete(appended.isPresent());
            durable.complete(appended.isPresent());
            result.complete(appended.orElseGet(() -> catalog.appendIfPresent(request.actor(), eventFactory)));
        } catch (RuntimeException e) {
            created.complete(false);
            durable.complete(false);
            result.completeExceptionally(e);
        }
    }

    /**
     * Returns a state that has the backup. It must follow {@link #appendRecord}.
     *
     * @throws CatalogRefusalException if another cluster owns the repository, or the request's slot is taken
     */
    public CatalogState getState() {
        try {
            return Objects.requireNonNull(Futures.getDone(result));
        } catch (ExecutionException e) {
            throw (RuntimeException) Objects.requireNonNull(e.getCause());
        }
    }
}
