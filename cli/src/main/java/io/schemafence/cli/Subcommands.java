package io.schemafence.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The table of commands. Classes are named by strings and loaded on demand, because picocli inspects every registered
 * command by reflection at each start (journal/cli-start-up.md).
 */
final class Subcommands {
    private static final Map<String, String> CLASS_NAMES = new LinkedHashMap<>();

    static {
        CLASS_NAMES.put("backup", "backup.BackupCommand");
        CLASS_NAMES.put("list", "backup.ListCommand");
        CLASS_NAMES.put("show", "backup.ShowCommand");
        CLASS_NAMES.put("cancel", "backup.CancelCommand");
        CLASS_NAMES.put("restore", "restore.RestoreCommand");
        CLASS_NAMES.put("verify", "backup.VerifyCommand");
        CLASS_NAMES.put("download", "backup.DownloadCommand");
        CLASS_NAMES.put("schema", "backup.SchemaCommand");
        CLASS_NAMES.put("status", "control.StatusCommand");
        CLASS_NAMES.put("expire", "control.ExpireCommand");
        CLASS_NAMES.put("retention", "control.RetentionCommand");
        CLASS_NAMES.put("cleanup", "control.CleanupCommand");
        CLASS_NAMES.put("hold", "control.HoldCommand");
        CLASS_NAMES.put("release", "control.ReleaseCommand");
        CLASS_NAMES.put("schedule", "control.ScheduleCommand");
        CLASS_NAMES.put("rate-limit", "control.RateLimitCommand");
        CLASS_NAMES.put("audit", "control.AuditCommand");
        CLASS_NAMES.put("repository", "control.RepositoryCommand");
        CLASS_NAMES.put("manager", "service.ManagerCommand");
        CLASS_NAMES.put("agent", "service.AgentCommand");
        CLASS_NAMES.put("init", "setup.InitCommand");
        CLASS_NAMES.put("config", "setup.ConfigCommand");
        CLASS_NAMES.put("certificate", "setup.CertificateCommand");
        CLASS_NAMES.put("key", "setup.KeyCommand");
        CLASS_NAMES.put("token", "setup.TokenCommand");
        CLASS_NAMES.put("completion", "CompletionCommand");
        CLASS_NAMES.put("demo", "local.DemoCommand");
        CLASS_NAMES.put("local", "local.LocalCommand");
        CLASS_NAMES.put("bench", "bench.BenchCommand");
    }

    private Subcommands() {}

    static List<String> getNames() {
        return List.copyOf(CLASS_NAMES.keySet());
    }

    /** Returns {@code name} if it is a command, and otherwise all commands, for help and suggestions. */
    static List<String> selectNames(String name) {
        return CLASS_NAMES.containsKey(name) ? List.of(name) : getNames();
    }

    static Class<?> loadClass(String name) {
        try {
            return Class.forName("io.schemafence.cli." + CLASS_NAMES.get(name));
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("The class of command " + name + " is missing", e);
        }
    }
}
