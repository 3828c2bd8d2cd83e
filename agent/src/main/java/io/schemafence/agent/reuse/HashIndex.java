package io.schemafence.agent.reuse;

import java.util.function.IntPredicate;

/** An immutable hash table with linear probing, from uniformly distributed hashes to their indexes in an array. */
final class HashIndex {
    private final long[] hashes;

    /** Each holds an index plus 1, or 0 if it is free. */
    private final int[] slots;

    /** Indexes the elements {@code entries} of {@code hashes}, which must not change. */
    HashIndex(long[] hashes, int[] entries) {
        this.hashes = hashes;
        slots = new int[2 * entries.length + 1];
        for (int entry : entries) {
            int slot = Math.floorMod(hashes[entry], slots.length);
            while (slots[slot] != 0) {
                slot = (slot + 1) % slots.length;
            }
            slots[slot] = entry + 1;
        }
    }

    /** Returns the first index that has {@code hash} and passes {@code filter}, or -1. */
    int findEntry(long hash, IntPredicate filter) {
        for (int slot = Math.floorMod(hash, slots.length); slots[slot] != 0; slot = (slot + 1) % slots.length) {
            int entry = slots[slot] - 1;
            if (hashes[entry] == hash && filter.test(entry)) {
                return entry;
            }
        }
        return -1;
    }
}
