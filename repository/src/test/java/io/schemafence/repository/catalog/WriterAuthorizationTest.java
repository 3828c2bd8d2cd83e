package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriterAuthorizationTest {
    private static final ClusterIdentity OWNER = ClusterIdentity.ofFingerprints("owner", List.of("owner-disk"));
    private static final ClusterIdentity TARGET = CatalogFixture.CLUSTER;
    private static final ClusterIdentity OTHER = ClusterIdentity.ofFingerprints("other", List.of("other-disk"));

    private final CatalogFixture fixture = new CatalogFixture();
    private RestoreId restoreId;

    @BeforeEach
    void startRestoreInAClusterThatIsNotTheOwner() {
        restoreId = fixture.startRestore(fixture.takeBackup(TableSelection.ALL));
        fixture.append(new OwnershipEvents.RepositoryAdopted(OWNER));
    }

    @Test
    void newEventTypeIsReservedForTheOwner() {
        assertThat(findAuthorizedClusters(new CatalogEvent() {})).containsExactly(OWNER);
    }

    @Test
    void leaseGoesOnlyToTheClusterThatRunsTheOperation() {
        assertThat(findAuthorizedClusters(new ControlEvents.LeaseAcquired(restoreId, "manager", 1)))
                .containsExactly(TARGET);
        assertThat(findAuthorizedClusters(new ControlEvents.LeaseAcquired(BackupId.generate(), "manager", 1)))
                .containsExactly(OWNER);
    }

    @Test
    void targetAndOwnerMayCancelARestore() {
        assertThat(findAuthorizedClusters(new RestoreEvents.RestoreEnded(
                        restoreId, null, null, RestoreProgress.createInitial(List.of(), List.of()), true)))
                .containsExactly(OWNER, TARGET);
    }

    @Test
    void noClusterReportsACloneWithoutProof() {
        assertThat(findAuthorizedClusters(new OwnershipEvents.CloneDetected())).isEmpty();
    }

    private List<ClusterIdentity> findAuthorizedClusters(CatalogEvent event) {
        return Stream.of(OWNER, TARGET, OTHER)
                .filter(writer -> isAuthorized(writer, event))
                .toList();
    }

    private boolean isAuthorized(ClusterIdentity writer, CatalogEvent event) {
        try {
            WriterAuthorization.checkWriter(
                    fixture.getCatalog().read(),
                    event,
                    recorded -> recorded.isSameCluster(writer) ? ClusterMatch.SAME : ClusterMatch.UNRELATED);
            return true;
        } catch (CatalogRefusalException e) {
            assertThat(e.getRefusal()).isEqualTo(Refusal.FOREIGN_CLUSTER);
            return false;
        }
    }
}
