package io.schemafence.agent.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class BasePropertiesTest {
    private static final int STEP_COUNT = 120;

    @Property(tries = 8, seed = "1", shrinking = ShrinkingMode.OFF)
    void everyBackupOfARandomHistoryRestoresTheNode(@ForAll long seed) throws Exception {
        runHistory(seed, false);
    }

    @Property(tries = 3, seed = "1", shrinking = ShrinkingMode.OFF)
    void historyDetectsAnOmittedAddedSstable(@ForAll long seed) {
        assertThatThrownBy(() -> runHistory(seed, true))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("restored rows");
    }

    private static void runHistory(long seed, boolean omitsAddedSstable) throws Exception {
        Random random = new Random(seed);
        List<byte[]> checkpoints = new ArrayList<>();
        int logBackupCount = 0;
        try (BaseFixture fixture = new BaseFixture()) {
            fixture.node.omitsAddedSstable = omitsAddedSstable;
            for (int step = 0; step < STEP_COUNT; step++) {
                ModelNode.Table table = fixture.node.tables.get(random.nextInt(3));
                table.writeRow();
                if (step % 3 == 0) {
                    table.streamRow();
                }
                switch (random.nextInt(10)) {
                    case 0 -> fixture.log.storeRun();
                    case 1, 2 -> fixture.refreshAfter(Duration.ofMinutes(random.nextInt(30)));
                    case 3, 4 -> logBackupCount += fixture.backUp().manifest().hasCut() ? 1 : 0;
                    case 5 ->
                        fixture.backUp(
                                random.nextBoolean() ? List.of(table) : fixture.node.tables, random.nextBoolean());
                    case 6 ->
                        List.<Runnable>of(table::compactRows, table::importRow, table::truncateRows)
                                .get(random.nextInt(3))
                                .run();
                    case 7 -> {
                        fixture.openSession();
                        fixture.closeSessions(fixture.configureAgent().getNeededSessionIdsList());
                    }
                    default -> injectFault(fixture, random, checkpoints);
                }
            }
        }
        assertThat(logBackupCount).isPositive();
    }

    @Property(seed = "1")
    void baseIsRenewedWithinTheMaximumAgeAndThenOnceForEach(@ForAll long generation, @ForAll int startSeconds) {
        TableId tableId = new TableId(new UUID(0, 1));
        TableBase.Builder base = TableBase.newBuilder()
                .setGeneration(generation)
                .setPinnedAtNanos(TimeUnit.SECONDS.toNanos(startSeconds));
        List<Long> ageMinutes = new ArrayList<>();
        for (long nanos = base.getPinnedAtNanos(); ageMinutes.size() < 4; nanos += TimeUnit.MINUTES.toNanos(1)) {
            if (RefreshPolicy.isOld(tableId, base.build(), nanos, Duration.ofHours(1))) {
                ageMinutes.add(TimeUnit.NANOSECONDS.toMinutes(nanos - base.getPinnedAtNanos()));
                base.setPinnedAtNanos(nanos);
            }
        }
        assertThat(ageMinutes)
                .allMatch(minutes -> minutes >= 30 && minutes <= 60)
                .endsWith(60L, 60L);
    }

    private static void injectFault(BaseFixture fixture, Random random, List<byte[]> checkpoints) throws IOException {
        if (Files.exists(fixture.getCheckpointFile())) {
            checkpoints.add(Files.readAllBytes(fixture.getCheckpointFile()));
        }
        switch (random.nextInt(8)) {
            case 0 -> fixture.log.startNewLog();
            case 1 -> fixture.restartAgent();
            case 2 -> fixture.restartAgentWithoutState();
            case 3 -> {
                if (Files.exists(fixture.getCheckpointFile())) {
                    Files.write(fixture.getCheckpointFile(), checkpoints.get(random.nextInt(checkpoints.size())));
                    fixture.restartAgent();
                }
            }
            case 4 -> {
                fixture.openSession();
                fixture.closeSessions(List.of());
            }
            default -> {
                // Keys end with unseeded random text, so the loss takes one kind of one writer's objects.
                List<String> prefixes = fixture.listKeys(random.nextBoolean() ? "/pack-" : "/segment-").stream()
                        .map(key -> key.substring(0, key.indexOf('-', key.lastIndexOf('/'))))
                        .distinct()
                        .toList();
                if (!prefixes.isEmpty()) {
                    fixture.store.delete(fixture.listKeys(prefixes.get(random.nextInt(prefixes.size()))));
                }
            }
        }
    }
}
