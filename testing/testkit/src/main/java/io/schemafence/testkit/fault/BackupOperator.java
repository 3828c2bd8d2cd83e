package io.schemafence.testkit.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.testkit.checker.BackupWindow;
import io.schemafence.testkit.checker.CommandRecord;
import io.schemafence.testkit.checker.Violation;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.fault.BackupAuditor.Backup;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.workload.History;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The client that lists a campaign's backups, has each audited in the background, and then expires it. */
final class BackupOperator implements AutoCloseable {
    private static final int RETAINED_BACKUP_COUNT = 2;

    private final ExecutorService auditExecutor = Executors.newSingleThreadExecutor();
    private final List<Future<?>> audits = new ArrayList<>();
    private final Set<String> endedBackupIds = new HashSet<>();
    private final List<Backup> auditedBackups = new CopyOnWriteArrayList<>();
    private final Cli cli;
    private final CampaignLog log;
    private final BackupAuditor auditor;
    private final Random random;
    private final Consumer<String> auditListener;

    BackupOperator(Cli cli, CampaignLog log, BackupAuditor auditor, Random random, Consumer<String> auditListener) {
        this.cli = cli;
        this.log = log;
        this.auditor = auditor;
        this.random = random;
        this.auditListener = auditListener;
    }

    @Override
    public void close() {
        auditExecutor.shutdownNow();
    }

    /** Waits until no backup runs, and submits each new committed one to the auditor. */
    void collectBackups(CommandRecord request, long epochBeforeRequest) {
        CommandRecord listing = pollUntilEnded("list");
        for (JsonNode view : listing.getBackups()) {
            String id = view.path("id").asText();
            String status = view.path("status").asText();
            if (!endedBackupIds.add(id)) {
                continue;
            }
            log.addCount(
                    "backups " + status
                            + (status.equals("restorable")
                                    ? " with coverage " + view.path("coverage").asText()
                                    : ""),
                    1);
            // A request of an earlier round may have reached a manager late.
            long requestMicros = Math.min(
                    request.startMicros(),
                    History.convertToMicros(
                            Instant.parse(view.path("started_at").asText())));
            if (requestMicros == request.startMicros()
                    && view.path("schema_epoch").asLong(Long.MAX_VALUE) < epochBeforeRequest) {
                log.addViolation(
                        Violation.Kind.UNPROVEN_SCHEMA,
                        "epoch " + epochBeforeRequest + " preceded the request of " + view);
            }
            if (!status.equals("failed")) {
                boolean reported = request.output().path("id").asText().equals(id)
                        && request.output().path("status").asText().equals(status);
                submitAudit(new Backup(
                        id,
                        status.equals("restorable"),
                        BackupWindow.fromBackup(requestMicros, (reported ? request : listing).endMicros(), view)));
            }
        }
    }

    /** Expires random audited backups, the base of a running one included, but keeps one that is restorable. */
    void expireAndCleanUp() {
        List<Backup> candidates = new ArrayList<>(auditedBackups);
        Collections.shuffle(candidates, random);
        candidates.stream().filter(Backup::restorable).findFirst().ifPresent(candidates::remove);
        List<Backup> expired =
                candidates.stream().skip(RETAINED_BACKUP_COUNT - 1).toList();
        if (auditedBackups.removeAll(expired)) {
            runCommand(
                    Stream.concat(Stream.of("expire", "--yes"), expired.stream().map(Backup::id))
                            .toArray(String[]::new));
        }
        log.addCount(runCommand("cleanup").exitCode() == 0 ? "cleanups completed" : "cleanups failed", 1);
    }

    void cancelBackups() {
        runCommand("list").getBackups().stream()
                .filter(BackupOperator::isRunning)
                .forEach(backup -> runCommand("cancel", backup.path("id").asText()));
    }

    void auditAfterCleanup() {
        CommandRecord cleanup = runCommand("cleanup");
        if (cleanup.exitCode() != 0) {
            log.addViolation(Violation.Kind.NO_RECOVERY, cleanup.toString());
        }
        List<Backup> auditedBeforeCleanup = List.copyOf(auditedBackups);
        awaitAudits();
        auditedBeforeCleanup.forEach(auditor::auditBackup);
    }

    Optional<Backup> findNewestRestorable() {
        return auditedBackups.stream().filter(Backup::restorable).reduce((older, newer) -> newer);
    }

    void awaitAudits() {
        audits.forEach(audit -> Unchecked.run(audit::get));
    }

    /** Repeats a command until it succeeds and describes no running operation. */
    CommandRecord pollUntilEnded(String... arguments) {
        Deque<CommandRecord> results = new ArrayDeque<>();
        Polling.waitUntil(List.of(arguments) + " shows no running operation", () -> {
            CommandRecord result = runCommand(arguments);
            results.add(result);
            return result.exitCode() == 0
                    && !isRunning(result.output())
                    && result.getBackups().stream().noneMatch(BackupOperator::isRunning);
        });
        return results.getLast();
    }

    CommandRecord runCommand(String... arguments) {
        return log.runCommand(cli, arguments);
    }

    private void submitAudit(Backup backup) {
        audits.add(auditExecutor.submit(() -> {
            auditor.auditBackup(backup);
            if (backup.restorable()) {
                auditListener.accept(backup.id());
            }
            auditedBackups.add(backup);
        }));
    }

    private static boolean isRunning(JsonNode operation) {
        return operation.path("status").asText().equals("running");
    }
}
