package io.schemafence.testkit.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks what commands said about backups against the promises, and against each other. */
public final class ResultChecker {
    private static final Map<String, Integer> EXIT_CODES =
            Map.of("restorable", 0, "data_only", 3, "incomplete", 3, "failed", 1);

    private record Observation(CommandRecord command, JsonNode backup) {
        String getStatus() {
            return backup.path("status").asText();
        }
    }

    private ResultChecker() {}

    /**
     * Assumes that nothing but schemafence changed the repository, so no backup may be damaged.
     *
     * @param joinMicrosByAddress when each added node had joined; until then, coverage {@code all} may lack it
     */
    public static List<Violation> checkResults(List<CommandRecord> commands, Map<String, Long> joinMicrosByAddress) {
        Set<Violation> violations = new LinkedHashSet<>();
        Map<String, List<Observation>> observationsById = commands.stream()
                .flatMap(command -> command.getBackups().stream().map(backup -> new Observation(command, backup)))
                .collect(Collectors.groupingBy(
                        observation -> observation.backup().path("id").asText()));
        observationsById.forEach((id, observations) -> {
            for (Observation observation : observations) {
                findSchemaProblem(observation)
                        .ifPresent(problem ->
                                violations.add(new Violation(Violation.Kind.UNPROVEN_SCHEMA, id + " " + problem)));
                findResultProblem(observation, joinMicrosByAddress)
                        .ifPresent(problem ->
                                violations.add(new Violation(Violation.Kind.INCONSISTENT_RESULT, id + " " + problem)));
            }
            observations.stream()
                    .filter(observation -> !observation.getStatus().equals("running"))
                    .min(Comparator.comparingLong(
                            observation -> observation.command().endMicros()))
                    .flatMap(first -> findLaterContradiction(id, first, commands))
                    .ifPresent(problem ->
                            violations.add(new Violation(Violation.Kind.INCONSISTENT_RESULT, id + " " + problem)));
        });
        return List.copyOf(violations);
    }

    private static Optional<String> findSchemaProblem(Observation observation) {
        JsonNode schemaEpoch = observation.backup().path("schema_epoch");
        if (schemaEpoch.isNumber() != Set.of("restorable", "incomplete").contains(observation.getStatus())) {
            return Optional.of("is " + observation.getStatus() + " with schema_epoch " + schemaEpoch);
        }
        return observation
                .backup()
                .path("nodes")
                .valueStream()
                .filter(node -> schemaEpoch.isNumber()
                        && node.path("snapshot_epoch").asLong(Long.MAX_VALUE) > schemaEpoch.asLong())
                .findFirst()
                .map(node -> "has schema_epoch " + schemaEpoch + " before the snapshot of " + node);
    }

    private static Optional<String> findResultProblem(Observation observation, Map<String, Long> joinMicrosByAddress) {
        JsonNode backup = observation.backup();
        String status = observation.getStatus();
        String coverage = backup.path("coverage").asText();
        CommandRecord command = observation.command();
        if (status.equals("running")) {
            return Optional.empty();
        }
        Integer exitCode = EXIT_CODES.get(status);
        if (exitCode == null) {
            return Optional.of("is " + status + ": " + backup.path("reason"));
        }
        if (command.arguments().get(0).equals("backup") && command.exitCode() != exitCode) {
            return Optional.of("is " + status + " with exit code " + command.exitCode());
        }
        if (!status.equals("restorable")) {
            return backup.hasNonNull("reason") && backup.hasNonNull("reason_code")
                    ? Optional.empty()
                    : Optional.of("is " + status + " without a reason");
        }
        boolean covered = coverage.equals("quorum")
                || (coverage.equals("all") && !lacksReplica(observation, joinMicrosByAddress));
        return covered
                ? Optional.empty()
                : Optional.of("is restorable with coverage " + coverage + " and missing_nodes "
                        + backup.path("missing_nodes"));
    }

    private static boolean lacksReplica(Observation observation, Map<String, Long> joinMicrosByAddress) {
        return observation.backup().path("missing_nodes").findValuesAsText("address").stream()
                .anyMatch(address -> joinMicrosByAddress.getOrDefault(address, 0L)
                        < observation.command().startMicros());
    }

    /** A final status never changes, and a committed backup stays listed until a client asks to expire it. Recovery points are unlisted. */
    private static Optional<String> findLaterContradiction(String id, Observation first, List<CommandRecord> commands) {
        long expiryMicros = commands.stream()
                .filter(command -> command.arguments().containsAll(List.of("expire", id)))
                .mapToLong(CommandRecord::startMicros)
                .min()
                .orElse(Long.MAX_VALUE);
        for (CommandRecord command : commands) {
            Optional<String> status = command.getBackups().stream()
                    .filter(backup -> backup.path("id").asText().equals(id))
                    .map(backup -> backup.path("status").asText())
                    .findFirst();
            boolean mustList = command.arguments().get(0).equals("list")
                    && command.exitCode() == 0
                    && command.endMicros() < expiryMicros
                    && !id.startsWith("point-")
                    && !first.getStatus().equals("failed");
            if (command.startMicros() > first.command().endMicros()
                    && status.map(value -> !value.equals(first.getStatus())).orElse(mustList)) {
                return Optional.of("was " + first.getStatus() + ", and later " + status.orElse("not listed"));
            }
        }
        return Optional.empty();
    }
}
