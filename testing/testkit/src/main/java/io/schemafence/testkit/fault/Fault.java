package io.schemafence.testkit.fault;

/** One fault. {@code number} selects the node, agent or manager, from 1. */
public record Fault(Kind kind, int number) {
    /** What a fault acts on. */
    public enum Component {
        NODE,
        AGENT,
        MANAGER,
        STORE
    }

    /** The faults that a campaign injects; docs/reliability.md describes each. */
    public enum Kind {
        KILL_NODE(Component.NODE),
        PAUSE_NODE(Component.NODE),
        PARTITION_NODE(Component.NODE),
        DROP_MUTATIONS(Component.NODE),
        DROP_LOG_ENTRIES(Component.NODE),
        PARTITION_ALL_NODES(Component.NODE),
        KILL_AGENT(Component.AGENT),
        PAUSE_AGENT(Component.AGENT),
        REPLACE_AGENT_STATE(Component.AGENT),
        PARTITION_AGENT_FROM_MANAGERS(Component.AGENT),
        PARTITION_AGENT_FROM_STORE(Component.AGENT),
        PARTITION_AGENT_FROM_PEERS(Component.AGENT),
        PARTITION_AGENT_FROM_READERS(Component.AGENT),
        FILL_AGENT_DISK(Component.AGENT),
        KILL_MANAGER(Component.MANAGER),
        PAUSE_MANAGER(Component.MANAGER),
        PARTITION_MANAGER_FROM_STORE(Component.MANAGER),
        PARTITION_STORE(Component.STORE),
        RESET_STORE_CONNECTIONS(Component.STORE),
        FILL_STORE_DISK(Component.STORE);

        private final Component component;

        Kind(Component component) {
            this.component = component;
        }

        public Component getComponent() {
            return component;
        }

        boolean requiresS3() {
            return component == Component.STORE
                    || this == PARTITION_AGENT_FROM_STORE
                    || this == PARTITION_MANAGER_FROM_STORE;
        }
    }

    /** Returns whether one of the two faults would undo or prevent the other. */
    boolean conflictsWith(Fault other) {
        return kind.getComponent() == other.kind.getComponent()
                && (number == other.number
                        || kind == Kind.PARTITION_ALL_NODES
                        || other.kind == Kind.PARTITION_ALL_NODES);
    }

    @Override
    public String toString() {
        return kind + "(" + number + ")";
    }
}
