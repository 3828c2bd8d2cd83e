package io.schemafence.agent.validation;

import io.schemafence.agent.source.SourceFile;
import java.io.EOFException;
import java.io.IOException;

/** Checks Statistics.db: a section count, a table of types and offsets, and the sections, each followed by a CRC-32. */
final class StatisticsCheck {
    private static final int MAX_SECTION_COUNT = 4;

    private StatisticsCheck() {}

    static void checkFile(SourceFile file) throws IOException, CorruptFileException {
        try (ComponentInput input = ComponentInput.open(file)) {
            int sectionCount = input.readInt();
            checkChecksum(file, input);
            if (sectionCount < 1 || sectionCount > MAX_SECTION_COUNT) {
                throw new CorruptFileException(file, "has the section count " + sectionCount);
            }
            long[] offsets = new long[sectionCount + 1];
            for (int index = 0; index < sectionCount; index++) {
                input.skipNBytes(Integer.BYTES);
                offsets[index] = input.readInt();
            }
            offsets[sectionCount] = file.size();
            checkChecksum(file, input);
            for (int index = 0; index < sectionCount; index++) {
                input.resetChecksum();
                input.skipNBytes(offsets[index + 1] - offsets[index] - Integer.BYTES);
                checkChecksum(file, input);
            }
        } catch (EOFException e) {
            throw new CorruptFileException(file, "ends within a section, after " + file.size() + " bytes");
        }
    }

    private static void checkChecksum(SourceFile file, ComponentInput input) throws IOException, CorruptFileException {
        long offset = input.getOffset();
        if (!input.matchesStoredChecksum()) {
            throw new CorruptFileException(file, "does not match its CRC-32 at offset " + offset);
        }
    }
}
