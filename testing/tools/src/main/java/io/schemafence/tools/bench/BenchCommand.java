package io.schemafence.tools.bench;

import io.schemafence.testkit.bench.BackupBenchmark;
import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.LoadBenchmark;
import io.schemafence.testkit.bench.RestoreBenchmark;
import io.schemafence.testkit.bench.Scenario;
import picocli.CommandLine.Command;

/** Groups the benchmarks. Their options stay stable, so that any two commits can be compared. */
@Command(
        name = "bench",
        description = "Run a benchmark on real Cassandra, and print its main figure last.",
        subcommands = {
            BenchCommand.Small.class,
            BenchCommand.ManyTables.class,
            BenchCommand.LargeFiles.class,
            BenchCommand.Loaded.class,
            ClientLatencyCommand.class,
            BenchCommand.Faults.class,
            CrashCommand.class,
            BenchCommand.Restore.class,
            LargeRestoreCommand.class,
            LargeNodeCommand.class,
            SlowStoreCommand.class,
            DifficultCommand.class,
            CommandsCommand.class,
            DensityCommand.class,
            HistoryCommand.class,
            RingCommand.class
        })
public final class BenchCommand {
    @Command(name = "small", description = "Back up one node with 1,000 tables, of which 100 change.")
    static final class Small extends ScenarioCommand {
        Small() {
            super(Scenario.SMALL);
        }

        @Override
        String runScenario(BenchmarkEnvironment environment) {
            return new BackupBenchmark(environment).runIncrementalBackups();
        }
    }

    @Command(name = "many-tables", description = "Back up one node with 9,000 tables, of which 3,000 change.")
    static final class ManyTables extends ScenarioCommand {
        ManyTables() {
            super(Scenario.MANY_TABLES);
        }

        @Override
        String runScenario(BenchmarkEnvironment environment) {
            return new BackupBenchmark(environment).runIncrementalBackups();
        }
    }

    @Command(name = "large-files", description = "Back up and restore one node with 20 GB in large SSTables.")
    static final class LargeFiles extends ScenarioCommand {
        LargeFiles() {
            super(Scenario.LARGE_FILES);
        }

        @Override
        String runScenario(BenchmarkEnvironment environment) {
            return new BackupBenchmark(environment).runFirstBackups();
        }
    }

    @Command(name = "loaded", description = "Measure client latency while three nodes back up under traffic.")
    static final class Loaded extends ScenarioCommand {
        Loaded() {
            super(Scenario.LOADED);
        }

        @Override
        String runScenario(BenchmarkEnvironment environment) {
            return new LoadBenchmark(environment).measureLatency();
        }
    }

    @Command(name = "faults", description = "Back up three nodes under traffic while one process fails.")
    static final class Faults extends ScenarioCommand {
        Faults() {
            super(Scenario.FAULTS);
        }

        @Override
        String runScenario(BenchmarkEnvironment environment) {
            return new LoadBenchmark(environment).measureFaults();
        }
    }

    @Command(name = "restore", description = "Restore 1,000 tables to an empty cluster, and one to the live cluster.")
    static final class Restore extends ScenarioCommand {
        Restore() {
            super(Scenario.RESTORE);
        }

        @Override
        String runScenario(BenchmarkEnvironment environment) {
            return new RestoreBenchmark(environment).runRestores();
        }
    }
}
