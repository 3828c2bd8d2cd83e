package io.schemafence.manager.restore;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.schemafence.manager.restore.data.LoadProgress;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.pack.Blobs;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the catalog's attributes say of one restore: enough to show it, and to resume it. */
public record RestoreState(Map<String, String> attributes) {
    private static final String PLAN = "plan";
    private static final String GRANTS = "grants";
    private static final String PHASE = "phase";
    private static final String TABLE_COUNT = "table_count";
    private static final String TOTAL_BYTES = "total_bytes";
    private static final String DOWNLOADED_BYTES = "downloaded_bytes";
    private static final String RESTORED_BYTES = "restored_bytes";
    private static final String SAFETY_BACKUP_ID = "safety_backup_id";
    private static final String WARNINGS = "warnings";
    private static final int MAX_WARNINGS_LENGTH = 8_000;

    public RestoreState {
        attributes = Map.copyOf(attributes);
    }

    /** Describes a restore from the catalog alone. */
    public static RestoreView toView(RestoreEntry entry) {
        return new RestoreState(entry.attributes()).describeEntry(entry);
    }

    static RestoreState createInitial(RestorePlan plan, long totalBytes, List<String> warnings) {
        return new RestoreState(Map.of(
                PLAN, encodeMessage(plan),
                PHASE, RestorePhase.PREPARING.name(),
                TABLE_COUNT, String.valueOf(plan.getTablesCount()),
                TOTAL_BYTES, String.valueOf(totalBytes),
                WARNINGS,
                        Ascii.truncate(
                                String.join("\n", warnings),
                                MAX_WARNINGS_LENGTH,
                                "... (--dry-run lists all warnings)")));
    }

    RestorePlan decodePlan() {
        return decodeMessage(PLAN, RestorePlan.parser());
    }

    Grants decodeGrants() {
        return attributes.containsKey(GRANTS) ? decodeMessage(GRANTS, Grants.parser()) : Grants.getDefaultInstance();
    }

    RestorePhase getPhase() {
        return RestorePhase.valueOf(attributes.getOrDefault(PHASE, RestorePhase.PREPARING.name()));
    }

    RestoreState withPhase(RestorePhase phase) {
        return withAttribute(PHASE, phase.name());
    }

    RestoreState withGrants(Grants grants) {
        return withAttribute(GRANTS, encodeMessage(grants));
    }

    RestoreState withSafetyBackup(BackupId id) {
        return withAttribute(SAFETY_BACKUP_ID, id.value());
    }

    RestoreState withProgress(LoadProgress progress) {
        return withMaximum(DOWNLOADED_BYTES, progress.downloadedBytes())
                .withMaximum(RESTORED_BYTES, progress.importedBytes());
    }

    /** Removes the large attributes, which only a running restore needs. */
    RestoreState toSummary() {
        Map<String, String> summary = new HashMap<>(attributes);
        summary.keySet().removeAll(Set.of(PLAN, GRANTS));
        return new RestoreState(summary);
    }

    RestoreView describeEntry(RestoreEntry entry) {
        Optional<Reason> failure = Optional.ofNullable(entry.failure());
        String endStatus = failure.isPresent() ? RestoreView.FAILED : RestoreView.COMPLETED;
        return new RestoreView(
                entry.id(),
                entry.backupId(),
                entry.isRunning() ? RestoreView.RUNNING : endStatus,
                getPhase(),
                entry.start().time(),
                Optional.ofNullable(entry.end()).map(RecordHeader::time).orElse(null),
                (int) getNumber(TABLE_COUNT),
                getNumber(TOTAL_BYTES),
                getNumber(DOWNLOADED_BYTES),
                getNumber(RESTORED_BYTES),
                Optional.ofNullable(attributes.get(SAFETY_BACKUP_ID))
                        .map(BackupId::parse)
                        .orElse(null),
                failure.map(Reason::message).orElse(null),
                failure.map(Reason::code).orElse(null),
                Splitter.on('\n').omitEmptyStrings().splitToList(attributes.getOrDefault(WARNINGS, "")));
    }

    private long getNumber(String key) {
        return Long.parseLong(attributes.getOrDefault(key, "0"));
    }

    private RestoreState withMaximum(String key, long value) {
        return withAttribute(key, String.valueOf(Math.max(value, getNumber(key))));
    }

    private RestoreState withAttribute(String key, String value) {
        Map<String, String> updated = new HashMap<>(attributes);
        updated.put(key, value);
        return new RestoreState(updated);
    }

    private static String encodeMessage(MessageLite message) {
        return Base64.getEncoder().encodeToString(Blobs.compress(message.toByteArray()));
    }

    private <T> T decodeMessage(String key, Parser<T> parser) {
        return Blobs.parseMessage(key, Base64.getDecoder().decode(attributes.getOrDefault(key, "")), parser);
    }
}
