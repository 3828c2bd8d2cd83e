package io.schemafence.plugin.snapshot;

import io.schemafence.protocol.plugin.PinnedEntry;

/** Keeps the files of one snapshot entry from being deleted. */
interface Pin {
    long handle();

    PinnedEntry describeEntry();

    /** Must be called exactly once. */
    void release();
}
