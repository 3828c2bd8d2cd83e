package io.schemafence.plugin.memtable;

import java.util.List;

/**
 * What a capture of one table's memtables would do now.
 *
 * @param keptImages the existing images that it would return. They are not retained, so their content must not be read
 * @param scannedBytes the size of the memtables that it would read
 * @param changedBytes the size of the rows that it would write to new images
 */
public record CaptureEstimate(List<MemtableImage> keptImages, long scannedBytes, long changedBytes) {}
