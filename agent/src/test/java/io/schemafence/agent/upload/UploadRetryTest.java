package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.agent.upload.UploadFixture.Backup;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class UploadRetryTest {
    @Test
    void referencesOnlyTheAcknowledgedKeysOfPacksAndSegments() throws Exception {
        try (UploadFixture fixture = new UploadFixture(1)) {
            for (int index = 0; index < 300; index++) {
                fixture.node.writeSstable("small-" + index, 20_000);
            }
            fixture.node.writeSstable("large", 35 << 20);
            fixture.failFirstWriteAttempts();

            Backup backup = fixture.backUp();

            assertThat(ReferencedObjects.of(backup.manifest()).streamKeys())
                    .hasSizeGreaterThan(4)
                    .noneMatch(key -> {
                        byte[] content = fixture.rawStore.get(key);
                        return Arrays.equals(content, new byte[content.length]);
                    });
            fixture.cleanUp(backup);
            fixture.assertRestoresNode(backup);

            fixture.restartAgent(true);
            Backup unchanged = fixture.backUp();

            assertThat(unchanged.readBytes()).isZero();
            assertThat(unchanged.manifest().getUnusableObjects().getSerializedSize())
                    .isZero();
            fixture.assertRestoresNode(unchanged);
        }
    }
}
