package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;

/** The stored types that several features use. */
final class CommonFormat {
    static final StoredType<BackupId> BACKUP_ID = TEXT.convert(BackupId::value, BackupId::parse);
    static final StoredType<RestoreId> RESTORE_ID = TEXT.convert(RestoreId::value, RestoreId::parse);
    static final StoredType<SessionId> SESSION_ID = TEXT.convert(SessionId::value, SessionId::new);
    static final StoredType<OperationId> OPERATION_ID = TEXT.convert(OperationId::value, OperationId::parse);
    static final StoredType<WriterId> WRITER_ID = TEXT.convert(WriterId::value, WriterId::parse);
    static final StoredType<HostId> HOST_ID = TEXT.convert(HostId::toString, HostId::parse);
    static final StoredType<TableId> TABLE_ID = TEXT.convert(TableId::toString, TableId::parse);
    static final StoredType<Instant> INSTANT = TEXT.convert(Instant::toString, Instant::parse);
    static final StoredType<Duration> DURATION = TEXT.convert(Duration::toString, Duration::parse);
    static final StoredType<Epoch> EPOCH =
            TEXT.convert(epoch -> Long.toString(epoch.value()), text -> new Epoch(Long.parseLong(text)));

    static final StoredType<RecordHeader> HEADER = StoredType.ofObject(
            (header, fields) -> fields.put("position", LONG, header.position())
                    .put("time", INSTANT, header.time())
                    .put("actor", TEXT, header.actor()),
            fields -> new RecordHeader(
                    fields.get("position", LONG), fields.get("time", INSTANT), fields.get("actor", TEXT)));

    private static final StoredType<ReasonCode> REASON_CODE = TEXT.convert(ReasonCode::toString, ReasonCode::parse);

    static final StoredType<UnrestorableTables> UNRESTORABLE_TABLES =
            StoredType.mapOf(TEXT, REASON_CODE).convert(UnrestorableTables::reasonsByGlob, UnrestorableTables::new);

    static final StoredType<Reason> REASON = StoredType.ofObject(
            (reason, fields) -> fields.put("code", REASON_CODE, reason.code()).put("message", TEXT, reason.message()),
            fields -> new Reason(fields.get("code", REASON_CODE), fields.get("message", TEXT)));

    static final StoredType<TableSelection> SELECTION = StoredType.ofObject(
            (selection, fields) -> fields.put("includes", listOf(TEXT), selection.includes())
                    .put("excludes", listOf(TEXT), selection.excludes())
                    .put(
                            "alternatives",
                            listOf(CommonFormat.SELECTION),
                            selection.alternatives().isEmpty() ? null : selection.alternatives()),
            fields -> new TableSelection(
                    fields.get("includes", listOf(TEXT)),
                    fields.get("excludes", listOf(TEXT)),
                    fields.getOrDefault("alternatives", listOf(CommonFormat.SELECTION), List.of())));

    static final StoredType<BlobReference> BLOB = StoredType.ofObject(
            (blob, fields) -> fields.put("key", TEXT, blob.getKey())
                    .put("offset", LONG, blob.getOffset())
                    .put("length", LONG, blob.getLength())
                    .put(
                            "sha256",
                            TEXT,
                            HexFormat.of().formatHex(blob.getSha256().toByteArray())),
            fields -> BlobReference.newBuilder()
                    .setKey(fields.get("key", TEXT))
                    .setOffset(fields.get("offset", LONG))
                    .setLength(fields.get("length", LONG))
                    .setSha256(ByteString.fromHex(fields.get("sha256", TEXT)))
                    .build());

    static final StoredType<PartialUpload> PARTIAL_UPLOAD = StoredType.ofObject(
            (upload, fields) -> fields.put("backup_id", BACKUP_ID, upload.backupId())
                    .put("host_ids", listOf(HOST_ID), upload.hostIds()),
            fields -> new PartialUpload(fields.get("backup_id", BACKUP_ID), fields.get("host_ids", listOf(HOST_ID))));

    static final StoredType<Pins> PINS = StoredType.ofObject(
            (pins, fields) -> fields.put("backups", listOf(BACKUP_ID), pins.backups())
                    .put("partial_uploads", listOf(PARTIAL_UPLOAD), pins.partialUploads())
                    .put("sessions", listOf(SESSION_ID), pins.sessions()),
            fields -> new Pins(
                    fields.get("backups", listOf(BACKUP_ID)),
                    fields.get("partial_uploads", listOf(PARTIAL_UPLOAD)),
                    fields.getOrDefault("sessions", listOf(SESSION_ID), List.of())));

    private CommonFormat() {}
}
