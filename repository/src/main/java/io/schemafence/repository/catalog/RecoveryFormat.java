package io.schemafence.repository.catalog;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.CommonFormat.HOST_ID;
import static io.schemafence.repository.catalog.StoredType.BOOLEAN;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;
import static io.schemafence.repository.catalog.StoredType.mapOf;

import com.google.common.collect.Iterables;
import io.schemafence.protocol.id.HostId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The stored form of data losses and of {@link RecoveryState}. */
final class RecoveryFormat {
    private static final StoredType<Map<HostId, List<String>>> IDS_BY_HOST = mapOf(HOST_ID, listOf(TEXT));

    private static final StoredType<DataLosses.Baseline> BASELINE = StoredType.ofObject(
            (baseline, fields) -> fields.put("source_id", BACKUP_ID, baseline.sourceId())
                    .put("position", LONG, baseline.position())
                    .put("point_id", BACKUP_ID, baseline.pointId())
                    .put("ids_by_host", IDS_BY_HOST, baseline.idsByHost())
                    .put("keyspaces", listOf(TEXT), baseline.keyspaces()),
            fields -> new DataLosses.Baseline(
                    fields.get("source_id", BACKUP_ID),
                    fields.get("position", LONG),
                    fields.getOrNull("point_id", BACKUP_ID),
                    fields.get("ids_by_host", IDS_BY_HOST),
                    fields.get("keyspaces", listOf(TEXT))));

    static final StoredType<DataLosses> LOSSES = StoredType.ofObject(
            (losses, fields) -> fields.put(
                            "keyspaces_by_loss_id", mapOf(TEXT, listOf(TEXT)), losses.keyspacesByLossId())
                    .put("unchecked", BOOLEAN, losses.unchecked())
                    .put(
                            "unchecked_keyspaces",
                            listOf(TEXT),
                            losses.uncheckedKeyspaces().isEmpty() ? null : losses.uncheckedKeyspaces())
                    .put("ids_by_host", IDS_BY_HOST, losses.idsByHost().isEmpty() ? null : losses.idsByHost())
                    .put("baselines", listOf(BASELINE), losses.baselines().isEmpty() ? null : losses.baselines()),
            fields -> new DataLosses(
                    fields.getOrDefault("ids_by_host", IDS_BY_HOST, Map.of()),
                    fields.getOrDefault("baselines", listOf(BASELINE), List.of()),
                    fields.get("unchecked", BOOLEAN),
                    fields.getOrDefault("unchecked_keyspaces", listOf(TEXT), List.of()),
                    fields.get("keyspaces_by_loss_id", mapOf(TEXT, listOf(TEXT)))));

    private static final StoredType<RecordedLoss> LOSS = StoredType.ofObject(
            (loss, fields) -> fields.put("held_id", BACKUP_ID, loss.heldId())
                    .put("point_id", BACKUP_ID, loss.pointId())
                    .put("position", LONG, loss.position())
                    .put("keyspaces", listOf(TEXT), loss.keyspaces()),
            fields -> new RecordedLoss(
                    fields.get("held_id", BACKUP_ID),
                    fields.getOrNull("point_id", BACKUP_ID),
                    fields.getOrNull("position", LONG),
                    fields.get("keyspaces", listOf(TEXT))));

    private static final StoredType<List<RecordedLoss>> FORMAT_4_LOSSES = mapOf(BACKUP_ID, listOf(TEXT))
            .convert(
                    losses -> losses.stream()
                            .filter(loss -> loss.position() == null)
                            .collect(toImmutableMap(RecordedLoss::heldId, RecordedLoss::keyspaces)),
                    keyspacesById -> keyspacesById.entrySet().stream()
                            .map(entry -> new RecordedLoss(entry.getKey(), null, null, entry.getValue()))
                            .toList());

    private static final StoredType<RecoveryState.Adoption> ADOPTION = StoredType.ofObject(
            (adoption, fields) -> fields.put("backup_id", BACKUP_ID, adoption.backupId())
                    .put("point_id", BACKUP_ID, adoption.pointId())
                    .put("adopted_position", LONG, adoption.adoptedPosition())
                    .put("restored_position", LONG, adoption.restoredPosition()),
            fields -> new RecoveryState.Adoption(
                    fields.get("backup_id", BACKUP_ID), fields.getOrNull("point_id", BACKUP_ID),
                    fields.getOrNull("adopted_position", LONG), fields.getOrNull("restored_position", LONG)));

    /** Version 0.2.0 reads and writes only {@code adoption}. */
    static final StoredType<RecoveryState> STATE = StoredType.ofObject(
            (state, fields) -> fields.put(
                            "adoption",
                            ADOPTION,
                            Iterables.getLast(state.listPendingAdoptions(), Iterables.getLast(state.adoptions(), null)))
                    .put("adoptions", listOf(ADOPTION), state.adoptions().isEmpty() ? null : state.adoptions())
                    .put("lost_keyspaces", FORMAT_4_LOSSES, state.losses())
                    .put("losses", listOf(LOSS), state.losses().isEmpty() ? null : state.losses())
                    .put(
                            "cloned_fingerprints",
                            listOf(TEXT),
                            state.clonedFingerprints().isEmpty() ? null : state.clonedFingerprints()),
            fields -> new RecoveryState(
                    fields.getOrDefault(
                            "adoptions",
                            listOf(ADOPTION),
                            Stream.ofNullable(fields.getOrNull("adoption", ADOPTION))
                                    .toList()),
                    fields.getOrDefault("losses", listOf(LOSS), fields.get("lost_keyspaces", FORMAT_4_LOSSES)),
                    fields.getOrDefault("cloned_fingerprints", listOf(TEXT), List.of())));

    static final List<EventType<?>> EVENT_TYPES = List.of(new EventType<>(
            "data_lost",
            LossEvents.DataLost.class,
            StoredType.ofObject(
                    (event, fields) -> fields.put("losses", listOf(LOSS), event.losses()),
                    fields -> new LossEvents.DataLost(fields.get("losses", listOf(LOSS)))),
            LossRules::validateLoss,
            LossRules::applyLoss));

    private RecoveryFormat() {}
}
