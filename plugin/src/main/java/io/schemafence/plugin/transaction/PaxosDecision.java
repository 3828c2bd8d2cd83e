package io.schemafence.plugin.transaction;

import com.google.common.base.Throwables;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.paxos.Ballot;
import org.apache.cassandra.service.paxos.Commit;
import org.apache.cassandra.service.paxos.Paxos;
import org.apache.cassandra.service.paxos.PaxosPrepare;
import org.apache.cassandra.service.paxos.PaxosPropose;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/**
 * Learns the latest decided update of one partition, with the prepare and propose phases of Cassandra's Paxos repair.
 * Unlike that repair it sends no commit, so it changes no table on any node. Not thread-safe.
 */
final class PaxosDecision {
    private static final Duration INITIAL_TIMEOUT = Duration.ofMillis(500);
    private static final Duration INITIAL_BACKOFF = Duration.ofMillis(10);
    private static final int MAX_DOUBLING_COUNT = 5;

    private static final Class<?> PARTICIPANTS = findClass(Paxos.class, "Participants");
    private static final Class<?> PREPARE_STATUS = findClass(PaxosPrepare.class, "Status");
    private static final Method GET_PARTICIPANTS = PaxosProposals.findMethod(
            PARTICIPANTS, "get", TableMetadata.class, DecoratedKey.class, ConsistencyLevel.class);
    private static final Method CHECK_LIVE_NODES =
            PaxosProposals.findMethod(PARTICIPANTS, "assureSufficientLiveNodesForRepair");
    private static final Method CREATE_BALLOT =
            PaxosProposals.findMethod(Paxos.class, "staleBallotNewerThan", Ballot.class, ConsistencyLevel.class);
    private static final Method PREPARE = PaxosProposals.findMethod(
            PaxosPrepare.class,
            "prepareWithBallot",
            Ballot.class,
            PARTICIPANTS,
            DecoratedKey.class,
            TableMetadata.class,
            boolean.class,
            boolean.class,
            Consumer.class);
    private static final Method PROPOSE = PaxosProposals.findMethod(
            PaxosPropose.class, "propose", Commit.Proposal.class, PARTICIPANTS, boolean.class, Consumer.class);
    private static final Method GET_SUPERSEDING_BALLOT = PaxosProposals.findMethod(PREPARE_STATUS, "retryWithAtLeast");
    private static final Field PREPARE_OUTCOME = FBUtilities.getProtectedField(PREPARE_STATUS, "outcome");
    private static final Field PROPOSE_OUTCOME =
            FBUtilities.getProtectedField(findClass(PaxosPropose.class, "Status"), "outcome");
    private static final Field ACCEPTED =
            FBUtilities.getProtectedField(findClass(PaxosPrepare.class, "FoundIncompleteAccepted"), "accepted");
    private static final Field COMMITTED =
            FBUtilities.getProtectedField(findClass(PaxosPrepare.class, "FoundIncompleteCommitted"), "committed");

    private final TableMetadata table;
    private final DecoratedKey key;
    private final ConsistencyLevel consistency;
    private Ballot ballot;
    private int failureCount;

    /** The end of the backoff while {@link #status} is null, and otherwise that of the running phase. */
    private long deadlineNanos = System.nanoTime();

    private @Nullable CompletableFuture<Object> status;
    private @Nullable Object participants;
    private Commit.@Nullable Proposal proposal;
    private @Nullable Commit decision;

    /** {@code promised} is the node's latest promise. The ballots stay close above it, so a client's request wins over them. */
    PaxosDecision(TableMetadata table, DecoratedKey key, Ballot accepted, Ballot promised) {
        this.table = table;
        this.key = key;
        consistency = accepted.flag() == Ballot.Flag.LOCAL ? ConsistencyLevel.LOCAL_SERIAL : ConsistencyLevel.SERIAL;
        ballot = Commit.latest(accepted, promised);
    }

    /**
     * Advances without waiting. The result has an empty update if a quorum has applied every update that was decided.
     *
     * @throws org.apache.cassandra.exceptions.UnavailableException if no quorum of the replicas is alive
     */
    Optional<Commit> pollDecision() {
        if (decision != null) {
            return Optional.of(decision);
        }
        try {
            if (status != null && status.isDone()) {
                handleStatus(status.join());
            } else if (System.nanoTime() - deadlineNanos >= 0) {
                if (status == null) {
                    startPrepare();
                } else {
                    scheduleRetry();
                }
            }
        } catch (ReflectiveOperationException e) {
            Throwables.throwIfUnchecked(Throwables.getRootCause(e));
            throw new IllegalStateException(e);
        }
        return Optional.ofNullable(decision);
    }

    /** A prepare without a read never forwards a commit to the replicas that lack it. */
    private void startPrepare() throws ReflectiveOperationException {
        participants = GET_PARTICIPANTS.invoke(null, table, key, consistency);
        CHECK_LIVE_NODES.invoke(participants);
        ballot = (Ballot) CREATE_BALLOT.invoke(null, ballot, consistency);
        PREPARE.invoke(null, ballot, participants, key, table, false, false, startPhase());
    }

    private void handleStatus(Object result) throws ReflectiveOperationException {
        if (proposal != null) {
            if (PROPOSE_OUTCOME.get(result).toString().equals("SUCCESS")) {
                decision = proposal.agreed();
            } else {
                scheduleRetry();
            }
            return;
        }
        switch (PREPARE_OUTCOME.get(result).toString()) {
            case "PROMISED" -> decision = Commit.emptyCommit(key, table);
            case "FOUND_INCOMPLETE_COMMITTED" -> decision = (Commit) COMMITTED.get(result);
            case "FOUND_INCOMPLETE_ACCEPTED" -> {
                proposal = new Commit.Proposal(ballot, ((Commit) ACCEPTED.get(result)).update);
                PROPOSE.invoke(null, proposal, participants, false, startPhase());
            }
            default -> {
                ballot = Commit.latest(ballot, (Ballot) GET_SUPERSEDING_BALLOT.invoke(result));
                scheduleRetry();
            }
        }
    }

    private Consumer<Object> startPhase() {
        status = new CompletableFuture<>();
        deadlineNanos = System.nanoTime() + scaleByFailures(INITIAL_TIMEOUT);
        return status::complete;
    }

    /** The backoff is random because the other replicas decide the same partition at the same time. */
    private void scheduleRetry() {
        status = null;
        proposal = null;
        deadlineNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(scaleByFailures(INITIAL_BACKOFF));
        failureCount++;
    }

    private long scaleByFailures(Duration initial) {
        return initial.toNanos() << Math.min(failureCount, MAX_DOUBLING_COUNT);
    }

    private static Class<?> findClass(Class<?> owner, String name) {
        return FBUtilities.classForName(owner.getName() + "$" + name, "Paxos");
    }
}
