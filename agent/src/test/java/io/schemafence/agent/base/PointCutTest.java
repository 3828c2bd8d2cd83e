package io.schemafence.agent.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.repository.manifest.ReferencedObjects;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cuts of recovery points. Each test starts with bases and one stored run, and the fixture restores every point. */
class PointCutTest {
    private BaseFixture fixture;
    private ModelNode node;

    @BeforeEach
    void storeBases() throws IOException {
        fixture = new BaseFixture();
        node = fixture.node;
        node.tables.forEach(ModelNode.Table::writeRow);
        fixture.refreshAfter(Duration.ofMinutes(1));
        node.first.writeRow();
        fixture.log.storeRun();
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
    }

    @Test
    void cutOfAnIdleNodeListsAndWritesNothing() throws Exception {
        List<String> keys = fixture.listKeys("");
        fixture.listedPrefixes.clear();

        assertThat(fixture.takePoint().hasCut()).isTrue();

        assertThat(fixture.listedPrefixes).isEmpty();
        assertThat(fixture.listKeys("")).isEqualTo(keys);
    }

    @Test
    void snapshotOfAPointBecomesABaseThatBackupsUse() throws Exception {
        node.first.truncateRows();
        node.first.writeRow();

        assertThat(fixture.takePoint().getUploadedBytes()).isPositive();

        assertThat(fixture.takePoint().getUploadedBytes()).isZero();
        assertThat(fixture.listLogTables(fixture.backUp())).containsExactly(node.first, node.second);
    }

    @Test
    void pointReferencesNeitherAnUnpinnedSessionNorADamagedObject() throws Exception {
        String firstSession = fixture.configuration.getSessionId();
        fixture.openSession();
        fixture.closeSessions(List.of());
        List<String> keys =
                ReferencedObjects.of(fixture.takePoint()).streamKeys().toList();
        assertThat(keys).isNotEmpty().noneMatch(key -> key.contains(firstSession));

        fixture.configuration.addAllDamagedKeys(keys);

        assertThat(ReferencedObjects.of(fixture.takePoint()).streamKeys()).doesNotContainAnyElementsOf(keys);
    }

    @Test
    void baseThatTheNewestBackupDoesNotPinIsReplacedInTheBackground() throws Exception {
        node.first.truncateRows();
        node.first.writeRow();
        fixture.backUp(List.of(node.first), true);
        fixture.backUp(List.of(node.second), true);

        fixture.refreshAfter(Duration.ofMinutes(5));
        fixture.configureAgent();
        fixture.refreshAfter(Duration.ofMinutes(5));

        assertThat(fixture.listEntries(fixture.takePoint(), node.first)).anyMatch(entry -> entry.hasBase());
    }

    @Test
    void sessionThatOpensDuringAPointFailsItAndCostsNoBase() throws Exception {
        node.first.writeRow();
        node.afterSnapshot.set(fixture::openSession);

        assertThatThrownBy(fixture::takePoint).hasMessageContaining("has not pinned");

        assertThat(fixture.takePoint().getUploadedBytes()).isZero();
    }
}
