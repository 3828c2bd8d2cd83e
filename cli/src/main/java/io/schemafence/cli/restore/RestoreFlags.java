package io.schemafence.cli.restore;

import io.schemafence.manager.restore.plan.RestoreOption;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** One flag for each {@link RestoreOption}, which documents it. */
final class RestoreFlags {
    @Option(names = "--replace", description = "Replace target tables that hold data, after backing them up.")
    boolean replace;

    @Option(names = "--skip-safety-backup", description = "With --replace: do not back up the tables first.")
    boolean skipSafetyBackup;

    @Option(names = "--read-only", description = "Write nothing to the repository. The backup is then not pinned.")
    boolean readOnly;

    @Option(names = "--schema-only", description = "Create the schema without data.")
    boolean schemaOnly;

    @Option(names = "--dropped", description = "Also restore tables that were dropped during the backup.")
    boolean dropped;

    @Option(names = "--roles", description = "Also restore roles, passwords and grants.")
    boolean roles;

    @Option(names = "--allow-incomplete", description = "Restore tables that may lack acknowledged writes.")
    boolean allowIncomplete;

    @Option(
            names = "--own-files",
            description =
                    "Give each node only the files of the source node with its tokens. Faster, but replicas are not reconciled. With --dry-run, print those tokens.")
    boolean ownFiles;

    @Option(
            names = "--no-bulk-schema",
            description = "Create tables one statement at a time, even in a cluster that has no other tables.")
    boolean noBulkSchema;

    Set<RestoreOption> toOptions() {
        return Arrays.stream(RestoreOption.values()).filter(this::isSet).collect(Collectors.toSet());
    }

    private boolean isSet(RestoreOption option) {
        return switch (option) {
            case REPLACE -> replace;
            case SKIP_SAFETY_BACKUP -> skipSafetyBackup;
            case READ_ONLY -> readOnly;
            case SCHEMA_ONLY -> schemaOnly;
            case DROPPED -> dropped;
            case ROLES -> roles;
            case ALLOW_INCOMPLETE -> allowIncomplete;
            case OWN_FILES -> ownFiles;
            case NO_BULK_SCHEMA -> noBulkSchema;
        };
    }
}
