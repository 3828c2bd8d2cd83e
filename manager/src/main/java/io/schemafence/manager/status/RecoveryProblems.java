package io.schemafence.manager.status;

import io.schemafence.manager.status.SystemStatus.Problem;
import io.schemafence.repository.catalog.RecordedLoss;
import io.schemafence.repository.catalog.RecoveryState;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Describes the catalog's records of rows that the cluster may lack. */
final class RecoveryProblems {
    private RecoveryProblems() {}

    static List<Problem> describeAdoptions(RecoveryState recovery) {
        return recovery.listPendingAdoptions().stream()
                .map(adoption -> describeAdoption(adoption, recovery.losses()))
                .toList();
    }

    static Problem describeLoss(RecordedLoss loss) {
        String points = loss.position() == null
                ? ". The recovery points that follow it are kept, and those from before the loss have newer rows:"
                        + " see `schemafence list --recovery-window`"
                : "";
        return new Problem(
                "data_lost",
                "A node has lost data in ranges that have no other intact replica. " + loss.heldId()
                        + " is held, because it may be the last with those rows of the keyspaces "
                        + String.join(", ", loss.keyspaces())
                        + (loss.pointId() == null
                                ? points
                                : ". The last recovery point before the loss is kept too: " + loss.pointId()),
                "Restore what is missing with `schemafence restore " + loss.getSourceId()
                        + " --include 'KEYSPACE.*'` and --rename or --replace"
                        + (loss.keyspaces().contains(SystemKeyspaces.AUTH) ? ", or --roles for system_auth" : "")
                        + ", then run `schemafence release " + loss.heldId() + "`");
    }

    /** The newest source lacks rows of the keyspaces in {@code losses}, and the sources before those are old for all others. */
    private static Problem describeAdoption(RecoveryState.Adoption adoption, List<RecordedLoss> losses) {
        List<String> lostKeyspaces = losses.stream()
                .flatMap(loss -> loss.keyspaces().stream())
                .distinct()
                .toList();
        return new Problem(
                "recovery_pending",
                "This cluster has adopted the repository without restoring all tables. " + adoption.describeSources(),
                "Run `schemafence restore " + Objects.requireNonNullElse(adoption.pointId(), adoption.backupId())
                        + (lostKeyspaces.contains(SystemKeyspaces.AUTH) ? "" : " --roles")
                        + formatGlobs("--exclude", lostKeyspaces)
                        + "` first, with --replace if clients have written to its tables"
                        + (adoption.pointId() == null
                                ? ""
                                : ", and restore any table that the point omits from the backup")
                        + losses.stream()
                                .map(loss ->
                                        "; restore the keyspaces that lost data with `" + formatRestore(loss) + "`")
                                .collect(Collectors.joining())
                        + "; after a restore in parts or from an older source, run `schemafence repository adopt` again; if its data is not needed, run `schemafence release "
                        + adoption.backupId() + "`");
    }

    private static String formatRestore(RecordedLoss loss) {
        return "schemafence restore " + loss.getSourceId() + formatGlobs("--include", loss.keyspaces())
                + (loss.keyspaces().contains(SystemKeyspaces.AUTH) ? " --include 'system_auth.*' --roles" : "");
    }

    private static String formatGlobs(String option, List<String> keyspaces) {
        return keyspaces.stream()
                .filter(keyspace -> !keyspace.equals(SystemKeyspaces.AUTH))
                .map(keyspace -> " " + option + " '" + keyspace + ".*'")
                .collect(Collectors.joining());
    }
}
