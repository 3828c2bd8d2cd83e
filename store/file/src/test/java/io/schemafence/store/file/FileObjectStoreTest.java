package io.schemafence.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObservedContent;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileObjectStoreTest {
    @Test
    void writesBufferedContentThroughItsStreamSoThatItCanBePaced(@TempDir Path root) {
        AtomicLong streamedBytes = new AtomicLong();

        new FileObjectStore(root)
                .put("pack", new ObservedContent(ObjectContent.of(new byte[1 << 20]), streamedBytes::addAndGet));

        assertThat(streamedBytes).hasValue(1 << 20);
    }

    @Test
    void fullDeviceIsAPermanentFailure() {
        Throwable failure = catchThrowable(() -> Files.write(Path.of("/dev/full"), new byte[1]));

        assertThat(new StoreException("Cannot write", failure).getKind()).isEqualTo(StoreErrorKind.FULL);
    }
}
