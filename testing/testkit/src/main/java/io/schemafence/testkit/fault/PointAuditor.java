package io.schemafence.testkit.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.schemafence.testkit.checker.BackupWindow;
import io.schemafence.testkit.checker.CommandRecord;
import io.schemafence.testkit.checker.Violation;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.fault.BackupAuditor.Backup;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.workload.History;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Audits recovery points. A point must hold what was acknowledged before its time, and nothing that was sent after it was first listed. */
final class PointAuditor {
    record Point(String id, long timeMicros, long listedMicros) {}

    private final long windowMicros;
    private final Cli cli;
    private final CampaignLog log;
    private final BackupAuditor auditor;
    private final Map<String, Point> pointsById = new ConcurrentHashMap<>();
    private final Set<Point> auditedPoints = ConcurrentHashMap.newKeySet();

    PointAuditor(Cli cli, CampaignLog log, BackupAuditor auditor, Duration window) {
        this.windowMicros = TimeUnit.MICROSECONDS.convert(window);
        this.cli = cli;
        this.log = log;
        this.auditor = auditor;
    }

    /** Waits for a point whose time follows {@code startMicros}, and returns all retained points, oldest first. */
    List<Point> awaitPoints(long startMicros) {
        List<Point> points = new ArrayList<>();
        Polling.waitUntil("a recovery point follows " + startMicros, () -> {
            points.clear();
            return points.addAll(listPoints()) && points.get(points.size() - 1).timeMicros() > startMicros;
        });
        return points;
    }

    /** Audits the newest two of {@code points} and the oldest, which is next to expire, unless they have been audited. */
    void auditSample(List<Point> points) {
        Stream.concat(Lists.reverse(points).stream().limit(2), points.stream().limit(1))
                .filter(auditedPoints::add)
                .forEach(this::auditPoint);
    }

    /** A failed command is a violation unless {@code point} has expired by then. */
    void auditPoint(Point point) {
        CommandRecord show = log.runCommand(cli, "show", point.id());
        List<String> omittedTables = show.output()
                .path("table_problems")
                .valueStream()
                .filter(problem -> problem.path("prevents_restore").asBoolean()
                        && problem.path("kind").asText().equals("omitted_from_point"))
                .map(problem -> problem.path("table").asText())
                .toList();
        List<CommandRecord> failedCommands = show.getBackups().isEmpty()
                ? List.of(show)
                : auditor.tryAuditBackup(new Backup(
                        point.id(),
                        true,
                        BackupWindow.fromBackup(point.timeMicros(), point.listedMicros(), show.output()),
                        omittedTables));
        if (failedCommands.isEmpty()) {
            log.addCount(omittedTables.isEmpty() ? "points checked" : "points with omitted tables checked", 1);
        } else if (listPoints().contains(point)) {
            log.addViolation(Violation.Kind.UNUSABLE_BACKUP, failedCommands.toString());
        } else {
            log.addCount("points expired before their audit ended", 1);
        }
    }

    /** A point must stay listed while it is within the window of the newest one. */
    synchronized List<Point> listPoints() {
        JsonNode listing = cli.runJson("list", "--recovery-window");
        long listedMicros = History.convertToMicros(Instant.now());
        List<Point> points = listing.path("points")
                .valueStream()
                .map(point -> pointsById.computeIfAbsent(
                        point.path("id").asText(),
                        id -> new Point(
                                id,
                                History.convertToMicros(
                                        Instant.parse(point.path("time").asText())),
                                listedMicros)))
                .toList();
        long earliestMicros =
                points.isEmpty() ? 0 : points.get(points.size() - 1).timeMicros() - windowMicros;
        pointsById.values().stream()
                .filter(point -> point.timeMicros() > earliestMicros && !points.contains(point))
                .forEach(point -> log.addViolation(
                        Violation.Kind.INCONSISTENT_RESULT, point + " is no longer listed in " + listing));
        return points;
    }
}
