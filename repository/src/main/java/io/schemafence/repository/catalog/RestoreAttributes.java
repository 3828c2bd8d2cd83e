package io.schemafence.repository.catalog;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.id.BackupId;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The map of strings in which format 1 stores a restore's state. An update holds only the changed entries. */
record RestoreAttributes(Map<String, String> values) {
    static RestoreAttributes read(StoredFields fields) {
        return new RestoreAttributes(
                fields.getOrDefault("attributes", StoredType.mapOf(StoredType.TEXT, StoredType.TEXT), Map.of()));
    }

    ByteString getPlan() {
        return getBytes("plan");
    }

    ByteString getGrants() {
        return getBytes("grants");
    }

    RestoreScope toScope() {
        return new RestoreScope(Math.toIntExact(getNumber("table_count")), getNumber("total_bytes"), 0, List.of());
    }

    RestoreProgress toProgress() {
        return new RestoreProgress(
                RestorePhase.valueOf(values.getOrDefault("phase", "PREPARING")),
                getNumber("downloaded_bytes"),
                getNumber("restored_bytes"),
                List.of(),
                List.of(),
                Optional.ofNullable(values.get("safety_backup_id"))
                        .map(BackupId::parse)
                        .orElse(null),
                values.getOrDefault("warnings", "").lines().toList(),
                null);
    }

    private long getNumber(String key) {
        return Long.parseLong(values.getOrDefault(key, "0"));
    }

    private ByteString getBytes(String key) {
        return ByteString.copyFrom(Base64.getDecoder().decode(values.getOrDefault(key, "")));
    }
}
