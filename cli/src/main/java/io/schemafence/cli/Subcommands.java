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
        CLASS_NAMES.put("backup", "cli.backup.BackupCommand");
        CLASS_NAMES.put("list", "cli.backup.ListCommand");
        CLASS_NAMES.put("show", "cli.backup.ShowCommand");
        CLASS_NAMES.put("cancel", "cli.backup.CancelCommand");
        CLASS_NAMES.put("restore", "cli.restore.RestoreCommand");
        CLASS_NAMES.put("verify", "cli.backup.VerifyCommand");
        CLASS_NAMES.put("download", "cli.backup.DownloadCommand");
        CLASS_NAMES.put("schema", "cli.backup.SchemaCommand");
        CLASS_NAMES.put("status", "cli.control.StatusCommand");
        CLASS_NAMES.put("expire", "cli.control.ExpireCommand");
        CLASS_NAMES.put("retention", "cli.control.RetentionCommand");
        CLASS_NAMES.put("cleanup", "cli.control.CleanupCommand");
        CLASS_NAMES.put("hold", "cli.control.HoldCommand");
        CLASS_NAMES.put("release", "cli.control.ReleaseCommand");
        CLASS_NAMES.put("schedule", "cli.control.ScheduleCommand");
        CLASS_NAMES.put("rate-limit", "cli.control.RateLimitCommand");
        CLASS_NAMES.put("audit", "cli.control.AuditCommand");
        CLASS_NAMES.put("repository", "cli.control.RepositoryCommand");
        CLASS_NAMES.put("manager", "cli.service.ManagerCommand");
        CLASS_NAMES.put("agent", "cli.service.AgentCommand");
        CLASS_NAMES.put("javaagent", "cli.service.JavaAgentCommand");
        CLASS_NAMES.put("init", "cli.setup.InitCommand");
        CLASS_NAMES.put("config", "cli.setup.ConfigCommand");
        CLASS_NAMES.put("certificate", "cli.setup.CertificateCommand");
        CLASS_NAMES.put("key", "cli.setup.KeyCommand");
        CLASS_NAMES.put("token", "cli.setup.TokenCommand");
        CLASS_NAMES.put("completion", "cli.CompletionCommand");
        CLASS_NAMES.put("demo", "tools.local.DemoCommand");
        CLASS_NAMES.put("local", "tools.local.LocalCommand");
        CLASS_NAMES.put("bench", "tools.bench.BenchCommand");
    }

    private Subcommands() {}

    static List<String> getNames() {
        return CLASS_NAMES.keySet().stream().filter(Subcommands::isInstalled).toList();
    }

    /** Returns {@code name} if it is a command, and otherwise all commands, for help and suggestions. */
    static List<String> selectNames(String name) {
        return isInstalled(name) ? List.of(name) : getNames();
    }

    static Class<?> loadClass(String name) {
        try {
            return Class.forName("io.schemafence." + CLASS_NAMES.get(name));
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("The class of command " + name + " is missing", e);
        }
    }

    /** The node package lacks the tools. */
    private static boolean isInstalled(String name) {
        String className = CLASS_NAMES.get(name);
        return className != null
                && (!className.startsWith("tools.") || Subcommands.class.getResource("/io/schemafence/tools/") != null);
    }
}
