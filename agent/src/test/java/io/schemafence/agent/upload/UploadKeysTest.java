package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class UploadKeysTest {
    @Test
    void keysOfTwoProcessesAreDistinctAndFillDirectoriesOfOnePage() {
        List<String> keys = new ArrayList<>();
        for (UploadKeys process : List.of(new UploadKeys("nodes/host/writer/"), new UploadKeys("nodes/host/writer/"))) {
            for (int index = 0; index < 1000; index++) {
                String segmentKey = process.createKey("segment");
                keys.addAll(List.of(process.createKey("pack"), segmentKey, MetadataCopies.getCopyKey(segmentKey)));
            }
        }

        assertThat(Set.copyOf(keys)).hasSameSizeAs(keys).allMatch(ObjectKeys::isValidKey);
        assertThat(keys.stream()
                        .collect(Collectors.groupingBy(ObjectListing::getDirectory, Collectors.counting()))
                        .values())
                .hasSize(8)
                .allMatch(objectCount -> objectCount <= 1000);
    }
}
