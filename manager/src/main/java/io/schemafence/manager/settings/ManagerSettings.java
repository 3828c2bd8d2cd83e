package io.schemafence.manager.settings;

import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.cluster.AgentConnectionSettings;
import io.schemafence.manager.schedule.BackupSchedule;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.RetentionPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a manager needs to run.
 *
 * @param name names this manager in leases and in the audit log, such as its listen address; unique among the managers
 *     and stable across restarts, so that a restarted manager resumes its own operations at once
 * @param retention applied automatically if there is a schedule; null keeps every backup
 * @param log null turns continuous backup off. It makes a backup under load restorable in about a second. It is off
 *     without {@code continuous.enabled}, because it raises the catalog's format and uploads at all times; turn it on
 *     once every manager has this version (journal/continuous-control.md)
 */
public record ManagerSettings(
        String name,
        RepositorySettings repository,
        AgentConnectionSettings agents,
        BackupSettings backup,
        List<BackupSchedule> schedules,
        @Nullable RetentionPolicy retention,
        @Nullable LogPolicy log) {
    public ManagerSettings {
        if (name.isBlank()) {
            throw new InvalidInputException("name must not be blank");
        }
        schedules = List.copyOf(schedules);
        if (schedules.stream().map(BackupSchedule::name).distinct().count() < schedules.size()) {
            throw new InvalidInputException("schedules must have distinct names");
        }
    }
}
