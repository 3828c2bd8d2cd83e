package io.schemafence.manager.restore.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.schemafence.protocol.id.HostId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReaderAssignmentTest {
    @ParameterizedTest
    @CsvSource({"120, 120, 1", "120, 7, 1", "3, 7, 2", "3, 100, 4", "1000, 1000, 1"})
    void noReaderExceedsTheMeanByMoreThanOneShare(int sourceCount, int nodeCount, int readerCount) {
        Map<HostId, Long> sources = createSources(sourceCount);

        ReaderAssignment readers = ReaderAssignment.assignReaders(sources, createIds(2, nodeCount));

        assertThat(readers.getSources())
                .hasSize(sourceCount)
                .allMatch(source -> Set.copyOf(readers.getReaders(source)).size() == readerCount);
        double meanBytes =
                (double) sources.values().stream().mapToLong(Long::longValue).sum() / nodeCount;
        assertThat(Collections.max(readers.sumByReader(sources).values()))
                .isLessThanOrEqualTo(
                        meanBytes + Collections.max(sources.values()).doubleValue() / readerCount);
    }

    @Test
    void nodeReadsItsOwnSavedData() {
        ReaderAssignment readers = ReaderAssignment.assignReaders(createSources(10), createIds(1, 10));

        assertThat(readers.getSources())
                .allMatch(source -> readers.getReaders(source).equals(List.of(source)));
    }

    @ParameterizedTest
    @CsvSource({"20, 20", "10, 20", "6, 20", "40, 9"})
    void failuresMoveOnlyTheBatchesOfTheFailedReaders(int sourceCount, int nodeCount) {
        Set<HostId> nodes = createIds(2, nodeCount);
        ReaderAssignment readers = ReaderAssignment.assignReaders(createSources(sourceCount), nodes);
        while (nodes.size() > 1) {
            HostId failed = Iterables.getFirst(readers.listReaders(), null);
            nodes.remove(failed);
            ReaderAssignment before = readers;
            readers = readers.restrictTo(nodes);

            assertThat(readers.listReaders()).isSubsetOf(nodes);
            for (HostId source : before.getSources()) {
                List<HostId> previous = before.getReaders(source);
                List<HostId> current = readers.getReaders(source);
                assertThat(current).hasSizeLessThan(2 * ReaderAssignment.MAX_READER_COUNT);
                for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
                    assertThat(previous.get(batchIndex % previous.size()))
                            .isIn(failed, current.get(batchIndex % current.size()));
                }
            }
        }
    }

    private static Map<HostId, Long> createSources(int count) {
        Random random = new Random(count);
        return Maps.toMap(createIds(1, count), hostId -> 1000L + random.nextInt(1000));
    }

    private static Set<HostId> createIds(int clusterNumber, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new HostId(new UUID(clusterNumber, index)))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
