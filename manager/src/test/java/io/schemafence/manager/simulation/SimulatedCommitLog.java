package io.schemafence.manager.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A model of a node's commit log and its plugin. A record is a row ID, and its position is its index plus 1. */
final class SimulatedCommitLog {
    private final List<Integer> rowIds = new ArrayList<>();
    private int syncedPosition;
    private int generation;

    void appendRow(int rowId) {
        rowIds.add(rowId);
    }

    /** Notes that rows have changed without a record, or that records are lost. */
    void invalidateBases() {
        generation++;
    }

    void syncRecords() {
        syncedPosition = rowIds.size();
    }

    /** Returns the position up to which records are readable. */
    int getSyncedPosition() {
        return syncedPosition;
    }

    int getGeneration() {
        return generation;
    }

    /** Encodes the records with positions in (start, end]. */
    byte[] encodeRecords(int start, int end) {
        ByteBuffer buffer = ByteBuffer.allocate((end - start) * Integer.BYTES);
        rowIds.subList(start, end).forEach(buffer::putInt);
        return buffer.array();
    }

    static IntStream decodeRecords(byte[] records) {
        return IntStream.range(0, records.length / Integer.BYTES)
                .map(ByteBuffer.wrap(records).asIntBuffer()::get);
    }
}
