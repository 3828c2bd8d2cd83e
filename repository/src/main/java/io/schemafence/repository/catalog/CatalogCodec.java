package io.schemafence.repository.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.store.CorruptObjectException;
import io.schemafence.repository.store.StoreException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/** The stored form of records and checkpoints: JSON, in an envelope with its SHA-256. */
public final class CatalogCodec {
    private static final int CONTENT_OFFSET = wrapContent(new byte[0]).length - 1;
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .addModule(createModule())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
            .registerSubtypes(CatalogEvent.class.getPermittedSubclasses())
            .build();

    private CatalogCodec() {}

    /** Builds and caches what Jackson needs to read a checkpoint and the records of a backup. */
    public static void prepareDecoders() {
        List.of(
                        CatalogState.class,
                        CatalogRecord.class,
                        CatalogEvent.BackupStarted.class,
                        CatalogEvent.BackupCommitted.class)
                .forEach(MAPPER::readerFor);
    }

    /** Returns an event as it is stored, for audit output. */
    public static JsonNode toJson(CatalogEvent event) {
        return MAPPER.valueToTree(event);
    }

    static byte[] encode(Object value) {
        try {
            return wrapContent(MAPPER.writeValueAsBytes(value));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(
                    "Cannot serialize " + value.getClass().getSimpleName(), e);
        }
    }

    /** Decodes strictly: an unknown type or field could be a pin, so it is never skipped. */
    static <T> T decode(String key, byte[] stored, Class<T> type) {
        if (stored.length <= CONTENT_OFFSET) {
            throw new CorruptObjectException(key, "it has only " + stored.length + " bytes");
        }
        byte[] content = Arrays.copyOfRange(stored, CONTENT_OFFSET, stored.length - 1);
        if (!Arrays.equals(wrapContent(content), stored)) {
            throw new CorruptObjectException(key, "SHA-256 mismatch");
        }
        try {
            return MAPPER.readValue(content, type);
        } catch (IOException e) {
            throw new StoreException("Catalog object " + key + " needs a newer version of schemafence", e);
        }
    }

    static byte[] wrapContent(byte[] content) {
        String sha256 = Hashing.sha256().hashBytes(content).toString();
        byte[] head = ("{\"sha256\":\"" + sha256 + "\",\"content\":").getBytes(StandardCharsets.UTF_8);
        byte[] stored = Arrays.copyOf(head, head.length + content.length + 1);
        System.arraycopy(content, 0, stored, head.length, content.length);
        stored[stored.length - 1] = '}';
        return stored;
    }

    private static SimpleModule createModule() {
        SimpleModule module = new SimpleModule();
        addStringType(module, BackupId.class, BackupId::parse);
        addStringType(module, RestoreId.class, RestoreId::parse);
        addStringType(module, OperationId.class, OperationId::parse);
        addStringType(module, HostId.class, HostId::parse);
        addStringType(module, TableId.class, TableId::parse);
        addStringType(module, Instant.class, Instant::parse);
        addStringType(module, Duration.class, Duration::parse);
        addStringType(module, Epoch.class, text -> new Epoch(Long.parseLong(text)));
        module.addSerializer(
                BlobReference.class, new StdDelegatingSerializer(new StdConverter<BlobReference, StoredBlob>() {
                    @Override
                    public StoredBlob convert(BlobReference blob) {
                        return new StoredBlob(
                                blob.getKey(),
                                blob.getOffset(),
                                blob.getLength(),
                                HexFormat.of().formatHex(blob.getSha256().toByteArray()));
                    }
                }));
        module.addDeserializer(
                BlobReference.class, new StdDelegatingDeserializer<>(new StdConverter<StoredBlob, BlobReference>() {
                    @Override
                    public BlobReference convert(StoredBlob blob) {
                        return BlobReference.newBuilder()
                                .setKey(blob.key())
                                .setOffset(blob.offset())
                                .setLength(blob.length())
                                .setSha256(ByteString.fromHex(blob.sha256()))
                                .build();
                    }
                }));
        return module;
    }

    private static <T> void addStringType(SimpleModule module, Class<T> type, Function<String, T> parser) {
        module.addSerializer(type, ToStringSerializer.instance);
        module.addDeserializer(type, new JsonDeserializer<T>() {
            @Override
            public T deserialize(JsonParser input, DeserializationContext context) throws IOException {
                return parser.apply(input.getText());
            }
        });
        module.addKeyDeserializer(type, new KeyDeserializer() {
            @Override
            public Object deserializeKey(String text, DeserializationContext context) {
                return parser.apply(text);
            }
        });
    }

    record StoredBlob(String key, long offset, long length, String sha256) {}
}
