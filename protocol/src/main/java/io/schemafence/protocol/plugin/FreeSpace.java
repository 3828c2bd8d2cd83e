package io.schemafence.protocol.plugin;

/** The free space below which the plugin releases the files that it retains on a volume. */
public final class FreeSpace {
    public static final long MAX_DEFAULT_MINIMUM_BYTES = 20L << 30;
    private static final double DEFAULT_FRACTION = 0.02;

    private FreeSpace() {}

    public static long computeDefaultMinimumBytes(long volumeBytes) {
        return Math.min(MAX_DEFAULT_MINIMUM_BYTES, (long) (DEFAULT_FRACTION * (double) volumeBytes));
    }
}
