package io.schemafence.agent.restore.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.agent.rate.Throttle;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.pack.CachingPackStore;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.file.FileObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PacedPackStoreTest {
    private static final int PACK_BYTES = 300_000;

    @Test
    void belowACacheItCountsEachByteOfAPackOnce(@TempDir Path directory) throws IOException {
        ObjectStore store = new FileObjectStore(Files.createDirectory(directory.resolve("store")));
        String key = ObjectKeys.createNodeKey(new HostId(new UUID(0, 1)), BackupId.generate(), PackIndexes.PACK_KIND);
        store.put(key, ObjectContent.of(new byte[PACK_BYTES]));
        Throttle throttle = new Throttle();
        PacedPackStore paced = new PacedPackStore(store, List.of(throttle));

        try (CachingPackStore cache = new CachingPackStore(paced, directory, 1L << 30)) {
            assertThat(cache.readRange(key, 0, 100)).hasSize(100);
            assertThat(cache.readRange(key, 100, 100)).hasSize(100);
        }
        assertThat(throttle.getReadBytes()).isEqualTo(PACK_BYTES);

        assertThat(paced.readRange(key, 0, 100)).hasSize(100);
        assertThat(throttle.getReadBytes()).isEqualTo(PACK_BYTES + 100);
    }
}
