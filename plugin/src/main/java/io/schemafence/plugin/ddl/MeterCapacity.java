package io.schemafence.plugin.ddl;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.cassandra.metrics.ThreadLocalMeter;

/**
 * Enlarges the array of meter rates once, before many tables are created. Cassandra copies that array for every new
 * meter, which makes table creation quadratic. This makes the same copy under the same lock, to the size that the
 * tables need anyway. See journal/bulk-schema-creation.md.
 */
final class MeterCapacity {
    private static final int RATES_PER_TABLE = 3 * 50;
    private static final int MAX_TABLE_COUNT = 20_000;

    private MeterCapacity() {}

    static void reserveForTables(int tableCount) throws ReflectiveOperationException {
        Field ratesField = getField("rates");
        int usedLength = ((AtomicInteger) getField("rateGroupIdGenerator").get(null)).get();
        int requiredLength = usedLength + Math.min(tableCount, MAX_TABLE_COUNT) * RATES_PER_TABLE;
        synchronized (getField("ratesArrayGuard").get(null)) {
            double[] rates = (double[]) ratesField.get(null);
            if (rates.length < requiredLength) {
                ratesField.set(null, Arrays.copyOf(rates, requiredLength));
            }
        }
    }

    private static Field getField(String name) throws NoSuchFieldException {
        Field field = ThreadLocalMeter.class.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
