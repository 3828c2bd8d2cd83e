package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.StoredType.BOOLEAN;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;
import static io.schemafence.repository.catalog.StoredType.mapOf;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.stream.Stream;

/** The stored form of data losses and of {@link RecoveryState}. */
final class RecoveryFormat {
    static final StoredType<DataLosses> LOSSES = StoredType.ofObject(
            (losses, fields) -> fields.put(
                            "keyspaces_by_loss_id", mapOf(TEXT, listOf(TEXT)), losses.keyspacesByLossId())
                    .put("unchecked", BOOLEAN, losses.unchecked())
                    .put(
                            "unchecked_keyspaces",
                            listOf(TEXT),
                            losses.uncheckedKeyspaces().isEmpty() ? null : losses.uncheckedKeyspaces()),
            fields -> new DataLosses(
                    fields.get("keyspaces_by_loss_id", mapOf(TEXT, listOf(TEXT))),
                    fields.get("unchecked", BOOLEAN),
                    fields.getOrDefault("unchecked_keyspaces", listOf(TEXT), List.of())));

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
                    .put("lost_keyspaces", mapOf(BACKUP_ID, listOf(TEXT)), state.lostKeyspaces())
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
                    fields.get("lost_keyspaces", mapOf(BACKUP_ID, listOf(TEXT))),
                    fields.getOrDefault("cloned_fingerprints", listOf(TEXT), List.of())));

    private RecoveryFormat() {}
}
