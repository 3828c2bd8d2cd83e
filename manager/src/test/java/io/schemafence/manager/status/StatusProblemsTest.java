package io.schemafence.manager.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.junit.ExpectedFailure;
import io.schemafence.manager.continuous.ContinuousStatus;
import io.schemafence.manager.status.SystemStatus.Problem;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.UnrestorableTables;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.StoreException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StatusProblemsTest {
    private static final Instant NOW = Instant.parse("2027-01-01T12:00:00Z");
    private static final HostId HOST_ID = new HostId(new UUID(0, 1));
    private static final NodeState NODE = NodeState.newBuilder()
            .setHostId(HOST_ID.toBytes())
            .setAddress("10.0.0.1")
            .setReady(true)
            .setRequiresAuthentication(true)
            .build();

    private enum Omission {
        NONE,
        NODE,
        ROLES
    }

    private final Random random = new Random(1);
    private final SessionId seriesId = SessionId.generate(NOW.minusSeconds(3_600), random);

    @Test
    void pauseOfRecoveryPointsIsReportedWithoutASchedule() {
        LogPolicy log = new LogPolicy(LogPolicy.DEFAULT_BASE_AGE, List.of(), LogPolicy.DEFAULT_WINDOW);
        ManagerPolicy policy = new ManagerPolicy(true, null, List.of(), log);
        Catalog catalog = new Catalog(new MemoryObjectStore(), Clock.systemUTC(), Runnable::run);
        catalog.append("manager", new RetentionEvents.ManagerPolicyPublished("manager", policy));
        CatalogState state = catalog.append("operator", new ControlEvents.SchedulePauseChanged(true));
        StatusProblems problems = new StatusProblems(NOW);

        problems.checkBackups(state, List.of(), Duration.ofHours(1));

        assertThat(problems.getProblems().stream().map(Problem::code))
                .as("problems while recovery points are paused")
                .contains("schedule_paused");
    }

    /** journal/full-store-fails-backups-unreported.md */
    @Test
    @ExpectedFailure("problems after three backups failed on a full store")
    void fullStoreIsReportedWhileOnlyBackupsFail() {
        Catalog catalog = new Catalog(new MemoryObjectStore(), Clock.fixed(NOW, ZoneOffset.UTC), Runnable::run);
        Duration deadline = Duration.ofMinutes(30);
        BackupParameters parameters = new BackupParameters(TableSelection.ALL, false, deadline, null, new Epoch(1));
        ClusterIdentity cluster = ClusterIdentity.ofFingerprints("test", List.of("disk"));
        Reason reason =
                new Reason(ReasonCode.NO_NODE_SAVED, "No node could be saved: " + StoreException.FULL_STORE_MESSAGE);
        for (int index = 0; index < 3; index++) {
            BackupId id = BackupId.generate(NOW, random);
            catalog.append(
                    "operator",
                    new BackupEvents.BackupStarted(
                            id, parameters, cluster, "manager", catalog.read().selectPins(TableSelection.ALL)));
            catalog.append("manager", new BackupEvents.BackupAborted(id, "manager", reason, List.of()));
        }
        StatusProblems problems = new StatusProblems(NOW);

        problems.checkBackups(catalog.read(), List.of(), deadline);

        assertThat(problems.getProblems())
                .map(Problem::code)
                .as("problems after three backups failed on a full store")
                .contains("repository_unusable");
    }

    @Test
    void nodeIsReportedOnceTwoConsecutiveResultsLackIt() {
        BackupEntry complete = createBackup(200, Omission.NONE);
        BackupEntry lacking = createBackup(100, Omission.NODE);
        List<BackupEntry> lackingPoints = List.of(createPoint(30, Omission.NODE), createPoint(60, Omission.NODE));

        assertThat(listCodes(List.of(lacking, complete), List.of())).isEmpty();
        assertThat(listCodes(List.of(createBackup(50, Omission.NODE), lacking), List.of()))
                .containsExactly("node_not_saved");
        assertThat(listCodes(List.of(complete), lackingPoints)).containsExactly("node_not_saved");
        assertThat(listCodes(List.of(complete), List.of(createPoint(0, Omission.NONE), lackingPoints.get(0))))
                .isEmpty();
        assertThat(listCodes(List.of(createBackup(10, Omission.NONE), lacking), lackingPoints))
                .isEmpty();
    }

    @Test
    void rolesAreReportedWhileTheNewestResultLacksThem() {
        assertThat(listCodes(List.of(createBackup(100, Omission.NONE)), List.of(createPoint(30, Omission.ROLES))))
                .containsExactly("roles_not_saved");
        assertThat(listCodes(List.of(createBackup(100, Omission.ROLES)), List.of(createPoint(30, Omission.NONE))))
                .isEmpty();
    }

    @Test
    void pointIsOverdueFiveMinutesAfterTheNewestResult() {
        List<BackupEntry> backups = List.of(createBackup(1_000, Omission.NONE));

        assertThat(listCodes(backups, List.of(createPoint(300, Omission.NONE)))).isEmpty();
        assertThat(listCodes(backups, List.of(createPoint(301, Omission.NONE)))).containsExactly("point_overdue");
        assertThat(listCodes(backups, List.of())).containsExactly("point_overdue");
        assertThat(listCodes(List.of(), List.of())).isEmpty();
    }

    @Test
    void lateBasesAreReportedForTheirNode() {
        StatusProblems problems = new StatusProblems(NOW);

        problems.checkLateBases(List.of(createLog("10.0.0.1", "counter", 0), createLog("10.0.0.2", "counter", 7)));

        assertThat(problems.getProblems()).map(Problem::code).containsExactly("bases_late");
        assertThat(problems.getProblems().get(0).message()).contains("10.0.0.2", "overdue: 7");
    }

    @Test
    void logGapIsReportedUntilItsTablesHaveNewBases() {
        StatusProblems problems = new StatusProblems(NOW);

        problems.checkLogGaps(List.of(createLog("10.0.0.1", "log_gap", 0), createLog("10.0.0.2", "counter", 0)));

        assertThat(problems.getProblems())
                .map(Problem::message)
                .singleElement()
                .asString()
                .contains("10.0.0.1", "the node crashed");
    }

    @Test
    void outdatedPluginIsReportedAlthoughItsAgentIsUpgraded() {
        NodeState outdated = NODE.toBuilder()
                .setAgentProtocolVersion(RestoreProtocol.VERSION)
                .setAgentBackupProtocolVersion(BackupProtocol.VERSION)
                .build();
        NodeState upgraded = outdated.toBuilder()
                .setPluginProtocolVersion(RestoreProtocol.VERSION)
                .setPluginBackupProtocolVersion(BackupProtocol.VERSION)
                .build();
        StatusProblems problems = new StatusProblems(NOW);

        problems.checkProtocolVersions(List.of(outdated, upgraded));

        assertThat(problems.getProblems()).map(Problem::code).containsExactly("version_mismatch");
    }

    @Test
    void otherBackupProtocolVersionIsReported() {
        StatusProblems problems = new StatusProblems(NOW);

        problems.checkProtocolVersions(List.of(NODE.toBuilder()
                .setAgentProtocolVersion(RestoreProtocol.VERSION)
                .setPluginProtocolVersion(RestoreProtocol.VERSION)
                .setAgentBackupProtocolVersion(BackupProtocol.VERSION)
                .build()));

        assertThat(problems.getProblems()).map(Problem::code).containsExactly("version_mismatch");
    }

    private static ContinuousStatus.Node createLog(String address, String fallbackCause, int lateBaseCount) {
        return new ContinuousStatus.Node(
                HOST_ID.toString(),
                address,
                true,
                0,
                1,
                "the node crashed",
                0,
                lateBaseCount,
                List.of(new ContinuousStatus.Fallback(fallbackCause, 1, List.of("shop.orders"))),
                0,
                0,
                null);
    }

    private static List<String> listCodes(List<BackupEntry> backups, List<BackupEntry> points) {
        StatusProblems problems = new StatusProblems(NOW);
        problems.checkResults(
                new RecentResults(backups, points, backups.stream().limit(1).toList(), Map.of()), List.of(NODE), true);
        return problems.getProblems().stream().map(Problem::code).toList();
    }

    private BackupEntry createPoint(int ageSeconds, Omission omission) {
        return createEntry(
                BackupId.generatePoint(seriesId, NOW.minusSeconds(ageSeconds), random), ageSeconds, omission);
    }

    private static BackupEntry createBackup(int ageSeconds, Omission omission) {
        return createEntry(BackupId.generate(), ageSeconds, omission);
    }

    private static BackupEntry createEntry(BackupId id, int ageSeconds, Omission omission) {
        RecordHeader header = new RecordHeader(1, NOW.minusSeconds(ageSeconds), "test");
        BackupResult result = new BackupResult(
                BlobReference.getDefaultInstance(),
                BackupStatus.RESTORABLE,
                new Epoch(1),
                Coverage.QUORUM,
                omission == Omission.NODE
                        ? List.of(new BackupResult.MissingHost(HOST_ID, NODE.getAddress()))
                        : List.of(),
                0,
                0,
                0,
                UnrestorableTables.NONE,
                omission == Omission.ROLES,
                DataLosses.NONE);
        return new BackupEntry(
                id,
                new BackupParameters(TableSelection.ALL, false, Duration.ofMinutes(1), null, new Epoch(1)),
                header,
                header,
                result,
                null,
                null);
    }
}
