package io.schemafence.testkit.fault;

import io.schemafence.testkit.fault.Fault.Component;
import io.schemafence.testkit.fault.Fault.Kind;
import java.util.List;

/** A fault, and how it is applied to a restore. */
record RestoreFault(Fault fault, Scope scope) {
    /** When a fault starts and ends, and which kinds are drawn for that. */
    @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
    enum Scope {
        /** From before the request until the completed restore has been checked. */
        WHOLE_RESTORE(Kind.KILL_NODE, Kind.PAUSE_NODE, Kind.PARTITION_NODE, Kind.KILL_AGENT),
        /** From a random step until the completed restore has been checked. */
        UNTIL_COMPLETION(
                Kind.KILL_NODE,
                Kind.PAUSE_NODE,
                Kind.PARTITION_NODE,
                Kind.PAUSE_AGENT,
                Kind.PARTITION_AGENT_FROM_PEERS,
                Kind.PARTITION_AGENT_FROM_READERS,
                Kind.KILL_MANAGER,
                Kind.PAUSE_MANAGER),
        /** From a random step for the round's duration. */
        TRANSIENT(
                Kind.KILL_NODE,
                Kind.PAUSE_NODE,
                Kind.PARTITION_NODE,
                Kind.KILL_AGENT,
                Kind.PAUSE_AGENT,
                Kind.REPLACE_AGENT_STATE,
                Kind.PARTITION_AGENT_FROM_MANAGERS,
                Kind.PARTITION_AGENT_FROM_STORE,
                Kind.PARTITION_AGENT_FROM_PEERS,
                Kind.KILL_MANAGER,
                Kind.PAUSE_MANAGER,
                Kind.PARTITION_MANAGER_FROM_STORE,
                Kind.PARTITION_STORE,
                Kind.RESET_STORE_CONNECTIONS),
        /** Transient, and the signal goes to the agent's worker process instead of the agent. */
        WORKER(Kind.KILL_AGENT, Kind.PAUSE_AGENT);

        private final List<Kind> kinds;

        Scope(Kind... kinds) {
            this.kinds = List.of(kinds);
        }

        List<Kind> getKinds() {
            return kinds;
        }
    }

    boolean outlastsRestore() {
        return scope == Scope.WHOLE_RESTORE || scope == Scope.UNTIL_COMPLETION;
    }

    boolean affectsNode() {
        return fault.kind().getComponent() == Component.NODE;
    }

    boolean affectsHost() {
        return affectsNode() || fault.kind().getComponent() == Component.AGENT;
    }

    /** Two faults that outlast a restore could leave it without a quorum or a manager for ever. */
    boolean conflictsWith(RestoreFault other) {
        return fault.conflictsWith(other.fault) || (outlastsRestore() && other.outlastsRestore());
    }

    @Override
    public String toString() {
        return scope + " " + fault;
    }
}
