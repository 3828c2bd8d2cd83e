package io.schemafence.manager.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.RecordedLoss;
import io.schemafence.repository.catalog.RecoveryState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryProblemsTest {
    private static final BackupId HELD = new BackupId("20270101T000000Z-000001");
    private static final BackupId INTACT_POINT = new BackupId("point-20270101T003000Z-0000020001");
    private static final BackupId NEWEST = new BackupId("20270101T010000Z-000003");
    private static final BackupId NEWEST_POINT = new BackupId("point-20270101T013000Z-0000040001");

    @Test
    void recoverySourceOfALostKeyspaceIsTheLastPointBeforeItsLoss() {
        assertThat(describeRemedy("shop"))
                .contains(
                        "`schemafence restore " + NEWEST_POINT + " --roles --exclude 'shop.*'`",
                        "`schemafence restore " + INTACT_POINT + " --include 'shop.*'`");
    }

    @Test
    void lostRolesAreNotRestoredFromTheNewestPoint() {
        assertThat(describeRemedy("system_auth"))
                .contains(
                        "`schemafence restore " + NEWEST_POINT + "`",
                        "`schemafence restore " + INTACT_POINT + " --include 'system_auth.*' --roles`");
    }

    private static String describeRemedy(String lostKeyspace) {
        RecoveryState recovery = new RecoveryState(
                List.of(new RecoveryState.Adoption(NEWEST, NEWEST_POINT, 9L, null)),
                List.of(new RecordedLoss(HELD, INTACT_POINT, 3L, List.of(lostKeyspace))),
                List.of());
        return RecoveryProblems.describeAdoptions(recovery).get(0).remedy();
    }
}
