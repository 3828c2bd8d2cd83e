package io.schemafence.repository.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.HedgingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.StoredObject;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ObjectListingTest {
    @Test
    void largeDirectoryIsListedInPartsOfOneRequest() {
        List<String> keys = IntStream.range(0, 20_000)
                .mapToObj(number -> "nodes/a/pack-" + (number % 3) + "-" + number)
                .toList();
        SplittingStore objects = new SplittingStore();
        keys.stream().skip(1).forEach(key -> objects.put(key, new byte[1]));

        try (MeteredObjectStore store = new MeteredObjectStore(new HedgingObjectStore(objects))) {
            ObjectListing listing = ObjectListing.readPrefixes(
                    store, Set.of("nodes/a/"), ReferencedObjects.ofKeys(keys), object -> true, Runnable::run);

            assertThat(store.getRequestCount()).isEqualTo(objects.partCount).isEqualTo(23);
            assertThat(keys)
                    .filteredOn(key -> listing.getSize(NumberedKey.parse(key)) == 0)
                    .containsExactly(keys.get(0));
        }
    }

    private static final class SplittingStore extends ForwardingObjectStore {
        private int partCount;

        SplittingStore() {
            super(new MemoryObjectStore());
        }

        @Override
        public List<Supplier<Stream<StoredObject>>> splitListing(String prefix, List<String> boundaryKeys) {
            assertThat(boundaryKeys).isSorted();
            partCount = boundaryKeys.size() + 1;
            return list(prefix)
                    .collect(Collectors.groupingBy(object -> {
                        int index = Collections.binarySearch(boundaryKeys, object.key());
                        return index < 0 ? ~index : index;
                    }))
                    .values()
                    .stream()
                    .<Supplier<Stream<StoredObject>>>map(part -> part::stream)
                    .toList();
        }
    }
}
