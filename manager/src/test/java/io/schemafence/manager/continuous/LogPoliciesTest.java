package io.schemafence.manager.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.ManagerPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogPoliciesTest {
    private static final TableSelection SHOP = new TableSelection(List.of("shop.*"), List.of());
    private static final TableSelection USERS = new TableSelection(List.of("users.*"), List.of("users.secrets"));

    @Test
    void selectionsAreUnitedWhateverTheManagersNames() {
        LogPolicy expected = new LogPolicy(Duration.ofMinutes(5), List.of(SHOP, USERS));

        assertThat(LogPolicies.combinePolicies(Map.of("a", createPolicy(60, USERS), "b", createPolicy(5, SHOP))))
                .contains(expected);
        assertThat(LogPolicies.combinePolicies(Map.of("a", createPolicy(5), "b", createPolicy(60, USERS, SHOP, USERS))))
                .contains(expected);
    }

    @Test
    void oneManagerWithoutTheSettingKeepsItOff() {
        Map<String, ManagerPolicy> policies = Map.of("a", createPolicy(5), "b", ManagerPolicy.UNPUBLISHED);

        assertThat(LogPolicies.combinePolicies(policies)).isEmpty();
        assertThat(LogPolicies.listBlockingManagers(policies)).containsExactly("b");
        assertThat(LogPolicies.listBlockingManagers(Map.of("b", ManagerPolicy.UNPUBLISHED)))
                .isEmpty();
    }

    @Test
    void policiesOfAFormerOwnerAndOfARepairDoNotCount() {
        assertThat(LogPolicies.combinePolicies(Map.of("a@7", createPolicy(5)))).isEmpty();
        assertThat(LogPolicies.combinePolicies(Map.of(
                        "a",
                        createPolicy(5, SHOP),
                        "a@7",
                        createPolicy(1, USERS),
                        ManagerPolicy.REPAIR_NAME,
                        ManagerPolicy.UNPUBLISHED)))
                .contains(new LogPolicy(Duration.ofMinutes(5), List.of(SHOP)));
    }

    private static ManagerPolicy createPolicy(int baseAgeMinutes, TableSelection... selections) {
        return new ManagerPolicy(
                true, null, List.of(), new LogPolicy(Duration.ofMinutes(baseAgeMinutes), List.of(selections)));
    }
}
