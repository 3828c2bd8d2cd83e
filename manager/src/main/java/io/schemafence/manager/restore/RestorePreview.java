package io.schemafence.manager.restore;

import io.schemafence.manager.restore.estimate.ReplicaChecks;
import io.schemafence.manager.restore.plan.Findings;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.schema.Grants;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a restore would do.
 *
 * @param grants those that the tables have afterwards, for the roles that exist then
 * @param changedPasswords the existing roles that get the backup's password
 * @param problems why it would be refused; empty if it can start
 * @param sourceTokens by source host ID, the {@code initial_token} values that an own-files restore needs
 */
public record RestorePreview(
        BackupId backupId,
        List<Table> tables,
        List<ReplicaChecks.Node> nodes,
        List<Grant> grants,
        List<String> changedPasswords,
        List<String> problems,
        List<String> warnings,
        Map<String, List<String>> sourceTokens) {

    /** A table or view. Its action is {@code create}, {@code fill}, {@code replace}, {@code merge} or {@code build}. */
    public record Table(String source, String target, String action) {}

    /** The permissions of a role on a resource, such as {@code data/keyspace/table}. */
    public record Grant(String role, String resource, List<String> permissions) {}

    static RestorePreview describePlan(
            RootManifest root,
            RestorePlan plan,
            List<ReplicaChecks.Node> nodes,
            Grants keptGrants,
            List<String> changedPasswords,
            Findings findings) {
        List<Table> tables = new ArrayList<>();
        for (TablePlan table : plan.getTablesList()) {
            tables.add(new Table(
                    formatSource(table),
                    TableName.of(table.getTarget()).toString(),
                    table.getAction().name().toLowerCase(Locale.ROOT)));
            tables.addAll(describeViews(table));
        }
        plan.getKeptTablesList().forEach(table -> tables.addAll(describeViews(table)));

        Map<String, List<String>> tokens = new TreeMap<>();
        root.getNodesList()
                .forEach(saved -> tokens.put(
                        HostId.fromBytes(saved.getNode().getHostId()).toString(),
                        saved.getNode().getTokensList().stream()
                                .map(String::valueOf)
                                .toList()));
        return new RestorePreview(
                BackupId.parse(root.getBackupId()),
                tables,
                nodes,
                Stream.of(keptGrants, plan.getSavedGrants())
                        .flatMap(grants -> grants.getGrantsList().stream())
                        .map(grant -> new Grant(
                                grant.getRole(),
                                grant.getResource(),
                                grant.getPermissionsList().stream().sorted().toList()))
                        .toList(),
                changedPasswords,
                findings.getProblems(),
                findings.getWarnings(),
                tokens);
    }

    private static List<Table> describeViews(TablePlan table) {
        return table.getViewsList().stream()
                .map(view -> new Table(formatSource(table), TableName.of(view).toString(), "build"))
                .toList();
    }

    private static String formatSource(TablePlan table) {
        return new TableName(table.getSourceKeyspace(), table.getSourceName()).toString();
    }
}
