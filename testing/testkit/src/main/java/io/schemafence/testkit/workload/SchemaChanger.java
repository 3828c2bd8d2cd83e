package io.schemafence.testkit.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import io.schemafence.testkit.workload.Operation.Kind;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Adds and drops columns and temporary tables. No name is used twice, and an object whose creation was not acknowledged
 * is never touched again, so a statement that takes effect late cannot undo another.
 */
final class SchemaChanger {
    private static final int MAX_TARGET_COUNT = 8;

    /** A temporary table if {@code column} is empty, otherwise an added column of one of the more often written half of the permanent tables. */
    record Target(String table, String column) {}

    private final CqlSession session;
    private final History history;
    private final WorkloadSettings settings;
    private final Random random;
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private volatile List<Target> targets = List.of();
    private volatile boolean tableDropsEnabled = true;
    private boolean paused;

    SchemaChanger(CqlSession session, History history, WorkloadSettings settings) {
        this.session = session;
        this.history = history;
        this.settings = settings;
        this.random = new Random(settings.seed());
    }

    void setTableDropsEnabled(boolean enabled) {
        tableDropsEnabled = enabled;
    }

    synchronized void setPaused(boolean isPaused) {
        paused = isPaused;
    }

    List<Target> getTargets() {
        return targets;
    }

    long getAcknowledgedCount() {
        return acknowledgedCount.get();
    }

    /** Executes one random change and waits for its outcome. */
    synchronized void changeSchema() {
        if (paused) {
            return;
        }
        List<Target> droppableTargets = targets.stream()
                .filter(candidate -> tableDropsEnabled || !candidate.column().isEmpty())
                .toList();
        if (random.nextInt(MAX_TARGET_COUNT) >= droppableTargets.size()) {
            createTarget();
            return;
        }
        Target target = selectElement(droppableTargets);
        if (target.column().isEmpty() && random.nextInt(4) == 0) {
            executeChange(Kind.TRUNCATE, target);
            return;
        }
        targets = targets.stream().filter(other -> !other.equals(target)).toList();
        executeChange(target.column().isEmpty() ? Kind.DROP_TABLE : Kind.DROP_COLUMN, target);
    }

    private void createTarget() {
        long suffix = history.nextTimestamp();
        List<String> alteredTables = settings.getTableNames().subList(0, (settings.tableCount() + 1) / 2);
        Target target = random.nextBoolean() && targets.size() < MAX_TARGET_COUNT
                ? new Target(selectElement(settings.getKeyspaceNames()) + ".temporary" + suffix, "")
                : new Target(selectElement(alteredTables), "added" + suffix);
        if (executeChange(target.column().isEmpty() ? Kind.CREATE_TABLE : Kind.ADD_COLUMN, target)) {
            targets = Stream.concat(targets.stream(), Stream.of(target)).toList();
        }
    }

    private boolean executeChange(Kind kind, Target target) {
        boolean acknowledged = sendChange(kind, target);
        if (acknowledged && kind.isSchemaChange()) {
            acknowledgedCount.incrementAndGet();
        }
        return acknowledged;
    }

    boolean sendChange(Kind kind, Target target) {
        Operation operation = new Operation(
                kind,
                target.table(),
                target.column(),
                0,
                0,
                0,
                history.nextTimestamp(),
                Long.MAX_VALUE,
                Operation.Outcome.UNKNOWN);
        return history.sendOperation(session, operation, ConsistencyLevel.QUORUM)
                .join();
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
