package io.schemafence.plugin.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.junit.ExpectedFailure;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.GapLedgerFile;
import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.protocol.plugin.LogSummary;
import io.schemafence.protocol.plugin.SourceState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.cassandra.schema.TableId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GapLedgerTest {
    private static final TableId TABLE = TableId.fromLong(7);
    private static final TableGap LOSS = TableGap.forLoss(DataGap.Cause.FILES_LOST, TokenRanges.WHOLE_RING, true);

    @Property(seed = "1", tries = 200)
    void storedGapIsReadBackUnchanged(
            @ForAll long start,
            @ForAll long end,
            @ForAll long eventMillis,
            @ForAll boolean rebuildSuffices,
            @ForAll boolean dataLost) {
        TableGap gap = new TableGap(
                DataGap.Cause.INHERITED,
                TokenRanges.toRangeSet(List.of(TokenRanges.createRange(start, end))),
                TokenRanges.toRangeSet(List.of(TokenRanges.createRange(start, eventMillis))),
                rebuildSuffices,
                eventMillis,
                dataLost);

        assertThat(TableGap.fromStored(gap.toStored().build())).isEqualTo(gap);
    }

    @Test
    void incrementalRepairLeavesRepairedDataMissingAcrossRestarts(@TempDir Path directory) throws IOException {
        GapLedger.open(directory).recordLosses(Map.of(TABLE, LOSS));
        GapLedger ledger = GapLedger.open(directory);
        ledger.replaceGap(TABLE, LOSS, LOSS.closeRanges(TokenRanges.WHOLE_RING, false));
        ledger.saveChanges();

        TableGap remaining = GapLedger.open(directory).findGap(TABLE).orElseThrow();

        assertThat(remaining.ranges().isEmpty()).isTrue();
        assertThat(remaining.repairedDataRanges()).isEqualTo(TokenRanges.WHOLE_RING);
    }

    @Test
    void repairDoesNotCloseAGapThatWasOpenedAfterItWasChecked(@TempDir Path directory) throws IOException {
        GapLedger ledger = GapLedger.open(directory);
        ledger.recordLosses(Map.of(TABLE, LOSS));
        TableGap rollback = TableGap.forLoss(DataGap.Cause.DISK_ROLLED_BACK, TokenRanges.WHOLE_RING, true);
        ledger.recordLosses(Map.of(TABLE, rollback));

        ledger.replaceGap(TABLE, LOSS, LOSS.closeRanges(TokenRanges.WHOLE_RING, true));

        assertThat(ledger.findGap(TABLE)).contains(rollback);
    }

    @Test
    void onlyACrashThatLostWritesReplacesTheCauseOfAnOpenGap() {
        TableGap open = TableGap.forLoss(DataGap.Cause.REPLICA_REMOVED, TokenRanges.WHOLE_RING, false);
        TableGap crash = TableGap.forLoss(DataGap.Cause.CRASHED, TokenRanges.WHOLE_RING, false);
        TableGap powerLoss = TableGap.forLoss(DataGap.Cause.UNSYNCED_WRITES_LOST, TokenRanges.WHOLE_RING, false);

        assertThat(open.addGap(crash).cause()).isEqualTo(DataGap.Cause.REPLICA_REMOVED);
        assertThat(open.addGap(powerLoss).addGap(crash).cause()).isEqualTo(DataGap.Cause.UNSYNCED_WRITES_LOST);
    }

    @Test
    void diskLossWhoseTablesAreUnknownSurvivesARestart(@TempDir Path directory) throws IOException {
        GapLedger.open(directory).recordDiskLoss(DataGap.Cause.DISK_ROLLED_BACK);

        GapLedger ledger = GapLedger.open(directory);

        assertThat(ledger.getPendingDiskLoss()).contains(DataGap.Cause.DISK_ROLLED_BACK);
        assertThat(ledger.hasLostData()).isTrue();
    }

    @Test
    void sourceStillPassesAGapOnAfterARestart(@TempDir Path directory) throws IOException {
        GapLedger ledger = GapLedger.open(directory);
        ledger.markKeyspaces(List.of("shop"));
        ledger.saveChanges();

        SourceState source = SourceState.newBuilder()
                .putAllLastGapEpochs(GapLedger.open(directory).getLastGapEpochs())
                .build();

        assertThat(StreamSources.hadGapSince(source, "shop", 100)).isTrue();
        assertThat(StreamSources.hadGapSince(source, "other", 0)).isFalse();
    }

    @Test
    void repairOfTheSourceCountsOnlyBeforeTheMovementWasPrepared() {
        SourceState source = SourceState.newBuilder()
                .putLastGapEpochs(StreamSources.computeBucket("shop"), 20)
                .build();

        assertThat(StreamSources.hadGapSince(source, "shop", 20)).isTrue();
        assertThat(StreamSources.hadGapSince(source, "shop", 21)).isFalse();
    }

    @Test
    void ledgerOfAnEarlierVersionHasUncheckedSourcesUntilTheLogIsRecorded(@TempDir Path directory) throws IOException {
        LogSummary log = LogSummary.newBuilder().setEpoch(5).build();
        Files.write(
                directory.resolve("data-gaps"),
                GapLedgerFile.newBuilder().setLog(log).build().toByteArray());
        GapLedger ledger = GapLedger.open(directory);
        ledger.recordLosses(Map.of(TABLE, LOSS));
        assertThat(GapLedger.open(directory).hasCheckedSources()).isFalse();

        ledger.recordLog(log, Map.of());
        ledger.saveChanges();

        assertThat(GapLedger.open(directory).hasCheckedSources()).isTrue();
    }

    @Test
    void reportedGapsAreSavedForADropWhileTheNodeIsDown(@TempDir Path directory) throws IOException {
        DataGap gap = DataGap.newBuilder()
                .setCause(DataGap.Cause.FILES_LOST)
                .addKeyspaces("shop")
                .build();
        Path file = Files.write(
                directory.resolve("data-gaps"),
                GapLedgerFile.newBuilder().addReportedGaps(gap).build().toByteArray());

        GapLedger.open(directory).recordLosses(Map.of(TABLE, LOSS));

        assertThat(LedgerFiles.readMessage(file, GapLedgerFile.parser())
                        .orElseThrow()
                        .getReportedGapsList())
                .containsExactly(gap);
    }

    /** The receiver accepts any state that reflects the entry with which the stream began. See journal/gaps-of-stream-sources.md. */
    @Test
    @ExpectedFailure("gap of the receiver")
    void lossAfterTheSourcesLastPublishedStateIsPassedOn(@TempDir Path directory) throws IOException {
        long prepareEpoch = 20;
        GapLedger source = GapLedger.open(directory);
        SourceState stateAtStreamStart = SourceState.newBuilder()
                .setCheckedEpoch(prepareEpoch + 1)
                .putAllLastGapEpochs(source.getLastGapEpochs())
                .build();
        source.markKeyspaces(List.of("shop"));

        assertThat(StreamSources.hadGapSince(stateAtStreamStart, "shop", prepareEpoch))
                .as("gap of the receiver")
                .isTrue();
    }

    @Test
    void corruptLedgerIsALossOfEveryTable(@TempDir Path directory) throws IOException {
        Files.write(directory.resolve("data-gaps"), new byte[] {-1});

        assertThat(GapLedger.open(directory).getPendingDiskLoss()).contains(DataGap.Cause.FILES_LOST);
    }

    @Test
    void inventoryThatIsCutShortKeepsItsWholeRecords(@TempDir Path directory) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        InventoryChange.newBuilder().setTableId(TABLE.toString()).build().writeDelimitedTo(bytes);
        InventoryChange.newBuilder()
                .setTableId(TableId.fromLong(8).toString())
                .build()
                .writeDelimitedTo(bytes);
        Path file = Files.write(directory.resolve("inventory"), Arrays.copyOf(bytes.toByteArray(), bytes.size() - 1));

        assertThat(InventoryCheck.readInventories(file, 0)).containsOnlyKeys(TABLE);
    }
}
