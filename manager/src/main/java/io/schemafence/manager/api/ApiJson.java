package io.schemafence.manager.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializerBase;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.backup.BackupView;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;

/** The JSON form of the API and of {@code --json}: snake-case names, IDs as strings, times in UTC with milliseconds. */
public final class ApiJson {
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
    /** The request fields for which the OpenAPI document allows null. */
    private static final List<String> NULLABLE_FIELDS = List.of("schema_from", "bytes_per_second");

    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .withCoercionConfigDefaults(config -> config.setAcceptBlankAsEmpty(false))
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .addModule(new SimpleModule()
                    .addSerializer(OperationId.class, ToStringSerializer.instance)
                    .addSerializer(HostId.class, ToStringSerializer.instance)
                    .addSerializer(TableId.class, ToStringSerializer.instance)
                    .addSerializer(Path.class, ToStringSerializer.instance)
                    .addSerializer(Duration.class, ToStringSerializer.instance)
                    .addSerializer(ZoneId.class, ToStringSerializer.instance)
                    .addSerializer(Instant.class, new ToStringSerializerBase(Instant.class) {
                        @Override
                        public String valueToString(Object value) {
                            return TIME_FORMAT.format((Instant) value);
                        }
                    }))
            .build();

    private ApiJson() {}

    /** Builds and caches what Jackson needs for a backup's request and response. */
    public static void prepareBackupCodecs() {
        MAPPER.readerFor(BackupRoutes.StartBody.class);
        MAPPER.writerFor(BackupView.class);
        MAPPER.writerFor(BackupView.NodeView.class);
    }

    public static JsonNode toTree(Object value) {
        return MAPPER.valueToTree(value);
    }

    static byte[] toBytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(
                    "Cannot serialize " + value.getClass().getName(), e);
        }
    }

    /** Parses a request body strictly, since a misspelled or null {@code dry_run} must not be ignored. Empty means {@code {}}. */
    static <T> T parseBody(String body, Class<T> type) {
        try {
            JsonNode tree = MAPPER.readTree(body.isBlank() ? "{}" : body);
            if (!tree.isObject()) {
                throw new InvalidInputException("The request body must be a JSON object");
            }
            tree.forEachEntry((name, value) -> {
                if (value.isNull() && !NULLABLE_FIELDS.contains(name)) {
                    throw new InvalidInputException("Field '" + name + "' is null; set a value or omit it");
                }
            });
            return MAPPER.treeToValue(tree, type);
        } catch (UnrecognizedPropertyException e) {
            throw new InvalidInputException(
                    "Unknown field '" + e.getPropertyName() + "'; expected one of " + e.getKnownPropertyIds(), e);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException(describeError(e), e);
        }
    }

    private static String describeError(JsonProcessingException error) {
        if (error instanceof JsonMappingException mapping) {
            return mapping.getPath().isEmpty()
                    ? "The request body must be one JSON object"
                    : "Field '" + mapping.getPath().get(0).getFieldName()
                            + "' is missing, or has an invalid type or value";
        }
        return "The request body is not JSON: " + error.getOriginalMessage();
    }

    /** Returns the JSON object of {@code value}, with the field {@code warnings} unless that would be empty. */
    public static JsonNode addWarnings(Object value, List<String> warnings) {
        ObjectNode json = (ObjectNode) toTree(value);
        return warnings.isEmpty() ? json : json.set("warnings", toTree(warnings));
    }
}
