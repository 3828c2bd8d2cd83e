package io.schemafence.repository.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static io.schemafence.repository.catalog.CommonFormat.HEADER;
import static io.schemafence.repository.catalog.StoredType.INTEGER;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.TEXT;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.schemafence.store.CorruptObjectException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Converts records and checkpoints to and from their stored form: JSON, in an envelope with its SHA-256. */
public final class CatalogCodec {
    /** The newest format that this version reads and writes. docs/format.md says when a change must raise it. */
    public static final int FORMAT_VERSION = 5;

    /** The format that this version writes until a record needs a newer one. */
    static final int MIN_WRITTEN_VERSION = 2;

    private static final String MIN_READER_VERSION = "min_reader_version";
    private static final int CONTENT_OFFSET = wrapContent(new byte[0]).length - 1;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private CatalogCodec() {}

    /** A record with its stored bytes. */
    record EncodedRecord(CatalogRecord record, ByteString bytes) {}

    /** Loads the classes that read a checkpoint and the records. */
    public static void prepareDecoders() {
        List.of(StateFormat.STATE, EventTypes.EVENT).forEach(Objects::requireNonNull);
    }

    /** Returns an event as it is stored, for audit output. */
    public static JsonNode toJson(CatalogEvent event) {
        return EventTypes.EVENT.encode(event);
    }

    /**
     * Encodes a record, and checks that a reader decodes the same event from it.
     *
     * @param minWriterVersion the highest of the earlier records
     * @param writerToken makes the bytes differ from those of any other writer
     */
    static EncodedRecord encodeRecord(
            RecordHeader header,
            CatalogEvent event,
            String previousSha256,
            @Nullable String location,
            int minWriterVersion,
            String writerToken) {
        RecordVersions versions = RecordVersions.ofEvent(event);
        ObjectNode content = MAPPER.createObjectNode();
        new StoredFields(content)
                .put(MIN_READER_VERSION, INTEGER, versions.minReader())
                .put("min_writer_version", INTEGER, Math.max(minWriterVersion, versions.minWriter()))
                .put("header", HEADER, header)
                .put("previous_sha256", TEXT, previousSha256)
                .put("location", TEXT, location)
                .put("writer_token", TEXT, writerToken)
                .put("event", EventTypes.EVENT, event);
        byte[] stored = wrapContent(formatJson(content));
        CatalogRecord record = decodeRecord(RecordLog.getKey(header.position()), stored);
        if (!record.event().equals(event)) {
            throw new IllegalStateException("Event " + event + " would be read as " + record.event());
        }
        return new EncodedRecord(record, ByteString.copyFrom(stored));
    }

    /**
     * Decodes a record of format 1 or later.
     *
     * @throws CorruptObjectException if the bytes are not those of a record
     * @throws NewerFormatException if this version must not interpret it
     */
    static CatalogRecord decodeRecord(String key, byte[] stored) {
        byte[] content = unwrapContent(key, stored);
        return decodeContent(key, content, json -> {
            StoredFields fields = new StoredFields(json);
            int minWriterVersion = fields.getOrDefault("min_writer_version", INTEGER, 1);
            CatalogEvent event = fields.get("event", EventTypes.EVENT);
            checkArgument(
                    minWriterVersion > FORMAT_VERSION || !(event instanceof UnknownEvent),
                    "unknown event type %s",
                    event.getTypeName());
            return new CatalogRecord(
                    fields.get("header", HEADER),
                    event,
                    computeSha256(content),
                    minWriterVersion == 1 ? null : fields.get("previous_sha256", TEXT),
                    minWriterVersion,
                    fields.getOrNull("location", TEXT));
        });
    }

    static byte[] encodeState(CatalogState state) {
        return wrapContent(formatJson(MAPPER.createObjectNode()
                .put(MIN_READER_VERSION, RecordVersions.getMinReaderVersion(state))
                .setAll((ObjectNode) StateFormat.STATE.encode(state))));
    }

    /**
     * Decodes a checkpoint, with the contract of {@link #decodeRecord}.
     *
     * @param hashReader supplies the hash of the record at a position, which a format 1 checkpoint lacks
     */
    static CatalogState decodeState(String key, byte[] stored, LongFunction<String> hashReader) {
        return decodeContent(key, unwrapContent(key, stored), json -> {
            if (!json.has(MIN_READER_VERSION)) {
                StoredFields fields = new StoredFields(json);
                fields.put(
                        "log", StateFormat.LOG, new LogState(hashReader.apply(fields.get("position", LONG)), 1, null));
            }
            return StateFormat.STATE.decode(json);
        });
    }

    static byte[] encodePoint(BackupEntry point) {
        return wrapContent(formatJson(MAPPER.createObjectNode()
                .put(MIN_READER_VERSION, RecordVersions.SAVED_DATA.minReader())
                .setAll((ObjectNode) BackupFormat.ENTRY.encode(point))));
    }

    /** Decodes the entry of a recovery point, with the contract of {@link #decodeRecord}. */
    static BackupEntry decodePoint(String key, byte[] stored) {
        return decodeContent(key, unwrapContent(key, stored), BackupFormat.ENTRY::decode);
    }

    static byte[] wrapContent(byte[] content) {
        byte[] head = ("{\"sha256\":\"" + computeSha256(content) + "\",\"content\":").getBytes(StandardCharsets.UTF_8);
        byte[] stored = Arrays.copyOf(head, head.length + content.length + 1);
        System.arraycopy(content, 0, stored, head.length, content.length);
        stored[stored.length - 1] = '}';
        return stored;
    }

    /** Returns the content of an envelope, or throws {@link CorruptObjectException}. */
    @CanIgnoreReturnValue
    public static byte[] unwrapContent(String key, byte[] stored) {
        if (stored.length <= CONTENT_OFFSET) {
            throw new CorruptObjectException(key, "it has only " + stored.length + " bytes");
        }
        byte[] content = Arrays.copyOfRange(stored, CONTENT_OFFSET, stored.length - 1);
        if (!Arrays.equals(wrapContent(content), stored)) {
            throw new CorruptObjectException(key, "SHA-256 mismatch");
        }
        return content;
    }

    /** Content with the right hash is as its writer meant it, so a decoding error is no corruption. */
    private static <T> T decodeContent(String key, byte[] content, Function<ObjectNode, T> decoder) {
        try {
            JsonNode json = MAPPER.readTree(content);
            int minReaderVersion = json.path(MIN_READER_VERSION).asInt(1);
            checkArgument(json.isObject(), "the content is %s", json.getNodeType());
            checkArgument(minReaderVersion <= FORMAT_VERSION, "%s is %s", MIN_READER_VERSION, minReaderVersion);
            return decoder.apply((ObjectNode) json);
        } catch (IOException | IllegalArgumentException e) {
            throw new NewerFormatException("Catalog object " + key + " (" + e.getMessage() + ")");
        }
    }

    private static byte[] formatJson(JsonNode json) {
        try {
            return MAPPER.writeValueAsBytes(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String computeSha256(byte[] content) {
        return Hashing.sha256().hashBytes(content).toString();
    }
}
