package io.schemafence.plugin.schema;

import com.google.common.collect.ImmutableList;
import io.schemafence.protocol.format.Annotations;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DroppedColumnDefinition;
import io.schemafence.protocol.format.MaskDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.cassandra.cql3.constraints.AbstractFunctionConstraint;
import org.apache.cassandra.cql3.constraints.ColumnConstraint;
import org.apache.cassandra.cql3.constraints.FunctionColumnConstraint;
import org.apache.cassandra.cql3.constraints.ScalarColumnConstraint;
import org.apache.cassandra.cql3.functions.masking.ColumnMask;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.DroppedColumn;
import org.apache.cassandra.schema.SchemaConstants;

/** Converts columns to the stored form. */
final class ColumnConverter {
    private static final Comparator<ColumnMetadata> STORED_ORDER = Comparator.comparing(ColumnConverter::convertKind)
            .thenComparingInt(ColumnMetadata::position)
            .thenComparing(column -> column.name.toString());

    private ColumnConverter() {}

    static List<ColumnMetadata> sortColumns(Iterable<ColumnMetadata> columns) {
        return ImmutableList.sortedCopyOf(STORED_ORDER, columns);
    }

    static ColumnDefinition convertColumn(ColumnMetadata column) {
        ColumnDefinition.Builder result = ColumnDefinition.newBuilder()
                .setName(column.name.toString())
                .setKind(convertKind(column))
                .setType(TypeConverter.toDataType(column.type));
        Optional.ofNullable(column.getMask()).map(ColumnConverter::convertMask).ifPresent(result::setMask);
        if (column.hasConstraint()) {
            column.getColumnConstraints()
                    .getConstraints()
                    .forEach(constraint -> result.addConstraints(renderConstraint(column, constraint)));
        }
        convertAnnotations(column.comment, column.securityLabel).ifPresent(result::setAnnotations);
        return result.build();
    }

    static DroppedColumnDefinition convertDroppedColumn(DroppedColumn dropped) {
        return DroppedColumnDefinition.newBuilder()
                .setName(dropped.column.name.toString())
                .setKind(convertKind(dropped.column))
                .setType(TypeConverter.toDataType(dropped.column.type))
                .setDroppedAtMicros(dropped.droppedTime)
                .build();
    }

    static ColumnKind convertKind(ColumnMetadata column) {
        return switch (column.kind) {
            case PARTITION_KEY -> ColumnKind.COLUMN_KIND_PARTITION_KEY;
            case CLUSTERING -> ColumnKind.COLUMN_KIND_CLUSTERING;
            case STATIC -> ColumnKind.COLUMN_KIND_STATIC;
            case REGULAR -> ColumnKind.COLUMN_KIND_REGULAR;
        };
    }

    static Optional<Annotations> convertAnnotations(String comment, String securityLabel) {
        return comment.isEmpty() && securityLabel.isEmpty()
                ? Optional.empty()
                : Optional.of(Annotations.newBuilder()
                        .setComment(comment)
                        .setSecurityLabel(securityLabel)
                        .build());
    }

    /** Cassandra's own rendering neither quotes the column name nor escapes a string. */
    private static String renderConstraint(ColumnMetadata column, ColumnConstraint<?> constraint) {
        if (constraint instanceof ScalarColumnConstraint scalar) {
            return column.name.toCQLString() + renderComparison(scalar);
        }
        if (constraint instanceof FunctionColumnConstraint call) {
            return call.function().arguments().stream()
                            .map(OptionConverter::renderText)
                            .collect(Collectors.joining(", ", call.name() + "(", ")"))
                    + renderComparison(call);
        }
        return constraint.toString();
    }

    private static String renderComparison(AbstractFunctionConstraint<?> constraint) {
        String term = constraint.term();
        return " " + constraint.relationType() + " "
                + (term.startsWith("'") ? OptionConverter.renderText(term.substring(1, term.length() - 1)) : term);
    }

    private static MaskDefinition convertMask(ColumnMask mask) {
        MaskDefinition.Builder result = MaskDefinition.newBuilder()
                .setFunctionName(mask.function.name().name)
                .setUserDefined(!mask.function.isNative());
        for (int index = 0; index < mask.partialArgumentTypes().size(); index++) {
            result.addArguments(ExactTerms.renderElements(
                    SchemaConstants.SYSTEM_KEYSPACE_NAME,
                    mask.partialArgumentValues().get(index),
                    mask.partialArgumentTypes().get(index)));
        }
        return result.build();
    }
}
