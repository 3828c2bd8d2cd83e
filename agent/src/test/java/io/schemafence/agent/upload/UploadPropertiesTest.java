package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.schemafence.agent.validation.Crc32Combiner;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

class UploadPropertiesTest {
    @Property(tries = 25, seed = "1", shrinking = ShrinkingMode.OFF)
    void everyBackupOfARandomHistoryRestoresTheNode(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        try (UploadFixture fixture = new UploadFixture(seed)) {
            for (int round = 0; round < 14; round++) {
                for (int step = random.nextInt(8); step > 0; step--) {
                    applyRandomEvent(fixture, random);
                }
                UploadFixture.Backup backup;
                try {
                    backup = fixture.backUp();
                } catch (StoreException e) {
                    assertThat(e).hasMessage("injected outage");
                    continue;
                }
                if (random.nextBoolean()) {
                    fixture.cleanUp(backup);
                }
                fixture.assertRestoresNode(backup);
            }
        }
    }

    @Property(tries = 8, seed = "3", shrinking = ShrinkingMode.OFF)
    void backupsWithInlineSegmentsRestoreTheNode(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        try (UploadFixture fixture = new UploadFixture(seed)) {
            for (int round = 0; round < 20; round++) {
                if (random.nextInt(4) == 0) {
                    fixture.restartAgent(random.nextBoolean());
                }
                fixture.joinLargeCluster();
                fixture.node.removeSstable("s" + random.nextInt(20));
                fixture.node.writeSstable("s" + round, 1 + random.nextInt(1000));

                UploadFixture.Backup backup = fixture.backUp();
                fixture.cleanUp(backup);

                fixture.assertRestoresNode(backup);
                assertThat(backup.manifest().getSegmentsList())
                        .anyMatch(segment -> SegmentReader.isInline(segment.getIndex()));
            }
        }
    }

    @Property(tries = 200, seed = "2")
    void combinedChecksumEqualsThatOfTheConcatenation(
            @ForAll byte[] first, @ForAll @IntRange(max = 3_000_000) int secondLength) {
        byte[] second = new byte[secondLength];
        Arrays.fill(second, (byte) secondLength);
        int expected = Hashing.crc32()
                .newHasher()
                .putBytes(first)
                .putBytes(second)
                .hash()
                .asInt();

        assertThat(Crc32Combiner.combineChecksums(
                        Hashing.crc32().hashBytes(first).asInt(),
                        Hashing.crc32().hashBytes(second).asInt(),
                        secondLength))
                .isEqualTo(expected);
    }

    private static void applyRandomEvent(UploadFixture fixture, Random random) throws IOException {
        String name = "s" + random.nextInt(20);
        switch (random.nextInt(10)) {
            case 0 -> fixture.node.removeSstable(name);
            case 1 -> fixture.node.rewriteStatistics(name);
            case 2 -> fixture.restartAgent(random.nextBoolean());
            case 3 -> fixture.failAfterPuts(random.nextInt(3));
            case 4 -> {
                List<StoredObject> objects = fixture.listObjects(
                        List.of("pack", "segment", "manifest").get(random.nextInt(3)));
                if (!objects.isEmpty()) {
                    fixture.rawStore.delete(
                            List.of(objects.get(random.nextInt(objects.size())).key()));
                }
            }
            default -> fixture.node.writeSstable(name, random.nextInt(1 << random.nextInt(22)));
        }
    }
}
