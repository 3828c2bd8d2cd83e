package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccordBackoffTest {
    @Test
    void failedSyncPointsRunAtEveryTenthPointUntilOneSucceeds() {
        AccordBackoff backoff = new AccordBackoff();
        List<Integer> syncIndexes = new ArrayList<>();
        for (int index = 0; index < 38; index++) {
            boolean isDue = backoff.isSyncDue();
            if (isDue) {
                syncIndexes.add(index);
            }
            backoff.recordPoint(!isDue || index < 30);
        }

        assertThat(syncIndexes).containsExactly(0, 1, 3, 7, 15, 25, 35, 36, 37);
    }
}
