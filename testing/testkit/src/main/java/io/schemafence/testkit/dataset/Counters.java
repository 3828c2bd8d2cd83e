package io.schemafence.testkit.dataset;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The counter table of a mixed dataset. Each increment adds 1 to its own byte of a counter, so that a check sees which
 * one is lost or applied twice. A failed increment may have been applied, so its retries go to a second column.
 */
final class Counters {
    static final String TABLE = Dataset.getKeyspaceName(0) + ".counters";
    static final String CREATE_STATEMENT = "CREATE TABLE " + TABLE
            + " (stream int, id bigint, first_attempts counter, retries counter, PRIMARY KEY ((stream, id)))";

    private static final int WRITES_PER_INCREMENT = 100;
    private static final int ACTIVE_COUNTER_COUNT = 1000;

    record Key(int streamId, long id) {}

    record Value(long firstAttempts, long retries) {
        static final Value ZERO = new Value(0, 0);
    }

    private Counters() {}

    static Key getKey(RowStream stream, long sequence) {
        long index = sequence / WRITES_PER_INCREMENT;
        long groupIndex = index / ACTIVE_COUNTER_COUNT / Long.BYTES;
        return new Key(stream.getId(), groupIndex * ACTIVE_COUNTER_COUNT + index % ACTIVE_COUNTER_COUNT);
    }

    static long getAddend(long sequence) {
        return 1L << (sequence / WRITES_PER_INCREMENT / ACTIVE_COUNTER_COUNT % Long.BYTES * Byte.SIZE);
    }

    static CompletableFuture<?> incrementCounter(RowClient client, RowStream stream, long sequence) {
        String update = "UPDATE " + TABLE + " SET ";
        String condition = " WHERE stream = ? AND id = ?";
        Object[] values = {
            getAddend(sequence), stream.getId(), getKey(stream, sequence).id()
        };
        return client.executeOnce(update + "first_attempts += ?" + condition, values)
                .exceptionallyCompose(failure -> client.executePrepared(update + "retries += ?" + condition, values));
    }

    static Map<Key, Value> readCounters(RowClient client) {
        Map<Key, Value> counters = new HashMap<>();
        client.scanRows(
                "SELECT stream, id, first_attempts, retries FROM " + TABLE,
                row -> counters.put(new Key(row.getInt(0), row.getLong(1)), new Value(row.getLong(2), row.getLong(3))));
        return counters;
    }

    /** Checks that {@code counters} hold every acknowledged increment, none twice, and none that was not sent. */
    static void checkCounters(Map<Key, Value> counters, List<StreamPrefix> prefixes, Differences differences) {
        Map<Key, Value> remainders = new HashMap<>(counters);
        for (StreamPrefix prefix : prefixes) {
            for (long sequence = 0; prefix.writes().isSent(sequence); sequence++) {
                if (prefix.stream().getKind(sequence) == WriteKind.INCREMENT) {
                    Key key = getKey(prefix.stream(), sequence);
                    Value value = remainders.getOrDefault(key, Value.ZERO);
                    long addend = getAddend(sequence);
                    Value remainder = new Value(value.firstAttempts() & ~addend, value.retries() & ~(0xff * addend));
                    if (remainder.equals(value) && prefix.writes().isAcknowledged(sequence)) {
                        differences.addDifference("%s lacks the acknowledged increment %s of %s", TABLE, sequence, key);
                    }
                    remainders.put(key, remainder);
                }
            }
        }
        remainders.values().removeIf(Value.ZERO::equals);
        remainders.forEach((key, remainder) ->
                differences.addDifference("%s of %s exceeds its increments by %s", key, TABLE, remainder));
    }
}
