package io.schemafence.agent.base;

import java.util.Locale;

/** The kinds of background work. Each has its own task, so that the renewal of a large base delays no other kind. */
public enum RefreshKind {
    /** Bases of the eligible tables that have no valid one. */
    MISSING_BASES,
    /** Replacements for valid bases that are old or have much log. */
    BASE_RENEWAL,

    /** Replacements for valid bases that will soon be older than gc_grace_seconds. */
    EXPIRING_BASES,

    /** The SSTables that streams and imports have added to tables with valid bases. */
    ADDED_SSTABLES,
    /** The new SSTables of the tables that can have no base. */
    INELIGIBLE_TABLES;

    public String getTaskName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
