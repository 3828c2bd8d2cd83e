package io.schemafence.repository.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The JSON form of a value in the catalog. Every stored name is a literal in such a definition, so renaming a Java type
 * or component never changes the format.
 *
 * @param decoder throws {@link IllegalArgumentException} for JSON of another form
 */
record StoredType<T>(Function<T, JsonNode> encoder, Function<JsonNode, T> decoder) {
    static final StoredType<String> TEXT = new StoredType<>(
            TextNode::valueOf,
            json -> checkForm(json, json.isTextual(), "a string").asText());
    static final StoredType<Long> LONG = new StoredType<>(
            LongNode::valueOf,
            json -> checkForm(json, json.isIntegralNumber() && json.canConvertToLong(), "an integer")
                    .asLong());
    static final StoredType<Integer> INTEGER = LONG.convert(Integer::longValue, Math::toIntExact);
    static final StoredType<Boolean> BOOLEAN = new StoredType<>(
            BooleanNode::valueOf,
            json -> checkForm(json, json.isBoolean(), "a boolean").asBoolean());

    /** Returns the type of a JSON object. {@code reader} ignores the fields that it does not ask for. */
    static <T> StoredType<T> ofObject(BiConsumer<T, StoredFields> writer, Function<StoredFields, T> reader) {
        return new StoredType<>(
                value -> {
                    ObjectNode json = JsonNodeFactory.instance.objectNode();
                    writer.accept(value, new StoredFields(json));
                    return json;
                },
                json -> reader.apply(new StoredFields((ObjectNode) checkForm(json, json.isObject(), "an object"))));
    }

    /** Returns the type of a value that is stored as one of the keys of {@code valuesByName}. */
    static <T> StoredType<T> ofNames(Map<String, T> valuesByName) {
        Map<T, String> namesByValue =
                valuesByName.entrySet().stream().collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey));
        return TEXT.convert(value -> getMapped(namesByValue, value), name -> getMapped(valuesByName, name));
    }

    /** Returns the type of a JSON array. */
    static <T> StoredType<List<T>> listOf(StoredType<T> elementType) {
        return new StoredType<>(
                list -> JsonNodeFactory.instance
                        .arrayNode()
                        .addAll(list.stream().map(elementType::encode).toList()),
                json -> checkForm(json, json.isArray(), "an array")
                        .valueStream()
                        .map(elementType::decode)
                        .toList());
    }

    /** Returns the type of a JSON object that keeps the order of its entries. {@code keyType} must be stored as a string. */
    static <K, V> StoredType<Map<K, V>> mapOf(StoredType<K> keyType, StoredType<V> valueType) {
        return new StoredType<>(
                map -> {
                    ObjectNode json = JsonNodeFactory.instance.objectNode();
                    map.forEach((key, value) -> json.set(keyType.encode(key).asText(), valueType.encode(value)));
                    return json;
                },
                json -> {
                    Map<K, V> map = new LinkedHashMap<>();
                    checkForm(json, json.isObject(), "an object")
                            .forEachEntry((key, value) ->
                                    map.put(keyType.decode(TextNode.valueOf(key)), valueType.decode(value)));
                    return map;
                });
    }

    /** Returns the type of a value that is stored as a value of this type. */
    <U> StoredType<U> convert(Function<U, T> toStored, Function<T, U> fromStored) {
        return new StoredType<>(toStored.andThen(encoder), decoder.andThen(fromStored));
    }

    JsonNode encode(T value) {
        return encoder.apply(value);
    }

    T decode(JsonNode json) {
        return decoder.apply(json);
    }

    private static JsonNode checkForm(JsonNode json, boolean isExpected, String expectedForm) {
        checkArgument(isExpected, "expected %s, but found %s", expectedForm, json.getNodeType());
        return json;
    }

    private static <K, V> V getMapped(Map<K, V> map, K key) {
        V value = map.get(key);
        checkArgument(value != null, "'%s' is none of %s", key, map.keySet());
        return value;
    }
}
