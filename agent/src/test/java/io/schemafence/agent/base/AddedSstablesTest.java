package io.schemafence.agent.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.MoreCollectors;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a stored base, and a streamed SSTable that compaction has replaced. The fixture restores every backup. */
class AddedSstablesTest {
    private BaseFixture fixture;
    private ModelNode.Table table;
    private TableBase initialBase;

    @BeforeEach
    void streamSstable() throws Exception {
        fixture = new BaseFixture();
        table = fixture.node.first;
        table.writeRow();
        fixture.refreshAfter(Duration.ofMinutes(1));
        initialBase = readBase(fixture.backUp());
        table.writeRow();
        table.streamRow();
        table.compactRows();
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
    }

    @Test
    void cutsMergeSegmentsOnlyIfNoRefreshDoes() throws Exception {
        List<Integer> segmentCounts = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            fixture.node.second.streamRow();
            segmentCounts.add(fixture.backUp().manifest().getSegmentsCount());
        }

        assertThat(segmentCounts.subList(0, 20)).isSorted();
        assertThat(segmentCounts).allMatch(count -> count < 28);
    }

    @Test
    void cutUploadsAnAddedSstableOnce() throws Exception {
        assertExtended(fixture.backUp(), 1);

        assertThat(fixture.backUp().manifest().getUploadedBytes()).isZero();
    }

    @Test
    void recoveryPointExtendsTheBase() throws Exception {
        fixture.takePoint();
        table.releaseAddedSstables();

        assertExtended(fixture.backUp(), 1);
    }

    @Test
    void backgroundUploadOutlivesARestartAndItsSession() throws Exception {
        fixture.refreshAfter(Duration.ofMinutes(1));
        fixture.restartAgent();
        fixture.openSession();
        fixture.closeSessions(fixture.configureAgent().getNeededSessionIdsList());
        fixture.cleanUp();
        table.releaseAddedSstables();

        BaseFixture.Backup backup = fixture.backUp();

        assertExtended(backup, 1);
        assertThat(backup.manifest().getUploadedBytes()).isZero();
    }

    @Test
    void cutDuringTheBackgroundUploadIsNotReplacedByIt() throws Exception {
        fixture.node.afterSnapshot.set(() -> {
            table.streamRow();
            assertThatCode(() -> fixture.backUp(List.of(table), false)).doesNotThrowAnyException();
        });
        fixture.node.second.streamRow();
        fixture.refreshAfter(Duration.ofMinutes(1));
        table.releaseAddedSstables();

        assertExtended(fixture.backUp(), 2);
    }

    @Test
    void sstableThatIsReleasedBeforeItsUploadCausesASnapshot() throws Exception {
        table.releaseAddedSstables();

        assertThat(fixture.listLogTables(fixture.backUp())).doesNotContain(table);
    }

    @Test
    void lostPackOfAnAddedSstableCausesASnapshot() throws Exception {
        List<String> earlierKeys = fixture.listKeys("/pack-");
        fixture.refreshAfter(Duration.ofMinutes(1));
        List<String> addedKeys = new ArrayList<>(fixture.listKeys("/pack-"));
        addedKeys.removeAll(earlierKeys);
        fixture.store.delete(addedKeys);

        assertThat(fixture.listLogTables(fixture.backUp())).containsExactly(fixture.node.second);
    }

    @Test
    void corruptAddedSstableDiscardsTheBase() throws Exception {
        fixture.node.second.streamRow();
        fixture.node.second.corruptSstable();
        fixture.node.second.compactRows();
        fixture.refreshAfter(Duration.ofMinutes(1));

        assertThat(fixture.listLogTables(fixture.backUp())).containsExactly(table);
    }

    @Test
    void tooManyAddedSstablesRenewTheCheapestBases() {
        ModelNode node = fixture.node;
        Map<TableId, Long> sizes = Map.of(node.first.id, 1L << 40, node.second.id, 1L << 20, node.counters.id, 0L);
        int halfLimit = RefreshPolicy.MAX_ADDED_SSTABLE_COUNT / 2;

        for (int excess : List.of(0, 1)) {
            Map<TableId, TableBase> bases = Map.of(
                    node.first.id,
                            TableBase.newBuilder()
                                    .setAddedSstableCount(halfLimit)
                                    .build(),
                    node.second.id,
                            TableBase.newBuilder()
                                    .setAddedSstableCount(halfLimit + excess)
                                    .build(),
                    node.counters.id, TableBase.getDefaultInstance());
            assertThat(RefreshPolicy.selectFragmentedTables(bases, sizes::get))
                    .containsExactlyElementsOf(excess == 0 ? List.of() : List.of(node.second.id));
        }
    }

    private void assertExtended(BaseFixture.Backup backup, int expectedCount) {
        assertThat(readBase(backup).getReplayFrom()).isEqualTo(initialBase.getReplayFrom());
        assertThat(readBase(backup).getAddedSstableCount()).isEqualTo(expectedCount);
    }

    private TableBase readBase(BaseFixture.Backup backup) {
        return fixture.listEntries(backup.manifest(), table).stream()
                .filter(DataEntry::hasBase)
                .collect(MoreCollectors.onlyElement())
                .getBase();
    }
}
