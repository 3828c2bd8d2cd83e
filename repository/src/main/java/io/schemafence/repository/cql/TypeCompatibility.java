package io.schemafence.repository.cql;

import com.google.common.collect.Maps;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.TableDefinition;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** The ways in which Cassandra lets a column's defined type differ from the type with which a file was written. */
public final class TypeCompatibility {
    /** By native type, the other native types whose dropped columns Cassandra lets it replace. */
    private static final Map<String, Set<String>> REPLACEABLE_TYPES = Map.of(
            "text", Set.of("ascii"),
            "uuid", Set.of("timeuuid"),
            "bigint", Set.of("timestamp"),
            "timestamp", Set.of("bigint"),
            "time", Set.of("bigint", "timestamp"),
            "date", Set.of("int"),
            "varint", Set.of("int", "bigint", "timestamp"));

    private TypeCompatibility() {}

    public static boolean describesKey(DataType defined, DataType written) {
        return defined.getReversed() == written.getReversed() && isSameOrExtended(defined, written);
    }

    public static boolean describesLiveCells(DataType defined, DataType written) {
        return defined.getMultiCell() == written.getMultiCell() && isSameOrExtended(defined, written);
    }

    /**
     * Returns whether the user types in both, at any depth, have the same field name at each index that both have. Files
     * store fields by index, and a renamed field cannot be told from a reordered one across two schemas.
     */
    public static boolean hasSameFieldNames(DataType first, DataType second) {
        int fieldCount = Math.min(first.getFieldNamesCount(), second.getFieldNamesCount());
        return first.getFieldNamesList()
                        .subList(0, fieldCount)
                        .equals(second.getFieldNamesList().subList(0, fieldCount))
                && IntStream.range(0, Math.min(first.getParametersCount(), second.getParametersCount()))
                        .allMatch(index -> hasSameFieldNames(first.getParameters(index), second.getParameters(index)));
    }

    /** Returns a column of {@code saved} for which {@link #hasSameFieldNames} is false of its namesake in {@code target}. */
    public static Optional<String> findColumnWithOtherFieldNames(TableDefinition target, TableDefinition saved) {
        Map<String, ColumnDefinition> targetColumns =
                Maps.uniqueIndex(target.getColumnsList(), ColumnDefinition::getName);
        return saved.getColumnsList().stream()
                .filter(column -> !hasSameFieldNames(
                        targetColumns.getOrDefault(column.getName(), column).getType(), column.getType()))
                .map(ColumnDefinition::getName)
                .findFirst();
    }

    /**
     * A drop record keeps only the last type of a name that was added and dropped several times, and keeps a user type,
     * frozen or not, as a tuple.
     */
    public static boolean describesDroppedCells(DataType recorded, DataType written) {
        return (recorded.getMultiCell() == written.getMultiCell() || written.getKind() == DataType.Kind.USER)
                && canReplace(recorded, written);
    }

    /** A live column's type changes only when a user type in it gains a field or has one renamed. */
    private static boolean isSameOrExtended(DataType defined, DataType written) {
        boolean userType = defined.getKind() == DataType.Kind.USER;
        return defined.getKind() == written.getKind()
                && (userType
                        || (defined.getName().equals(written.getName())
                                && defined.getParametersCount() == written.getParametersCount()))
                && matchesParameters(defined, written, TypeCompatibility::isSameOrExtended);
    }

    private static boolean canReplace(DataType later, DataType earlier) {
        return switch (later.getKind()) {
            case NATIVE, CUSTOM ->
                later.getName().equals("blob")
                        || (earlier.getKind() == later.getKind()
                                && (later.getName().equals(earlier.getName())
                                        || REPLACEABLE_TYPES
                                                .getOrDefault(later.getName(), Set.of())
                                                .contains(earlier.getName())));
            case TUPLE, USER ->
                (earlier.getKind() == DataType.Kind.TUPLE || earlier.getKind() == DataType.Kind.USER)
                        && matchesParameters(later, earlier, TypeCompatibility::canReplace);
            case LIST, SET, MAP, VECTOR ->
                earlier.getKind() == later.getKind()
                        && matchesParameters(later, earlier, TypeCompatibility::canReplace);
            case KIND_UNSPECIFIED, UNRECOGNIZED -> false;
        };
    }

    private static boolean matchesParameters(
            DataType later, DataType earlier, BiPredicate<DataType, DataType> relation) {
        return later.getDimension() == earlier.getDimension()
                && later.getParametersCount() >= earlier.getParametersCount()
                && IntStream.range(0, earlier.getParametersCount())
                        .allMatch(index -> relation.test(later.getParameters(index), earlier.getParameters(index)));
    }
}
