package io.schemafence.plugin.schema;

import io.schemafence.protocol.format.DataType;
import java.util.List;
import java.util.Locale;
import org.apache.cassandra.cql3.CQL3Type;
import org.apache.cassandra.cql3.FieldIdentifier;
import org.apache.cassandra.db.marshal.AbstractType;
import org.apache.cassandra.db.marshal.ListType;
import org.apache.cassandra.db.marshal.MapType;
import org.apache.cassandra.db.marshal.ReversedType;
import org.apache.cassandra.db.marshal.SetType;
import org.apache.cassandra.db.marshal.TupleType;
import org.apache.cassandra.db.marshal.TypeParser;
import org.apache.cassandra.db.marshal.UserType;
import org.apache.cassandra.db.marshal.VectorType;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Converts between Cassandra's types and stored types. */
public final class TypeConverter {
    private TypeConverter() {}

    public static DataType toDataType(AbstractType<?> possiblyReversed) {
        AbstractType<?> type = possiblyReversed.unwrap();
        DataType.Builder result =
                DataType.newBuilder().setReversed(possiblyReversed.isReversed()).setMultiCell(type.isMultiCell());
        if (type instanceof UserType userType) {
            result.setKind(DataType.Kind.USER).setName(userType.getNameAsString());
            userType.fieldNames().forEach(name -> result.addFieldNames(name.toString()));
        } else if (type instanceof TupleType) {
            result.setKind(DataType.Kind.TUPLE);
        } else if (type instanceof ListType) {
            result.setKind(DataType.Kind.LIST);
        } else if (type instanceof SetType) {
            result.setKind(DataType.Kind.SET);
        } else if (type instanceof MapType) {
            result.setKind(DataType.Kind.MAP);
        } else if (type instanceof VectorType<?> vector) {
            result.setKind(DataType.Kind.VECTOR).setDimension(vector.dimension);
        } else if (type.asCQL3Type() instanceof CQL3Type.Native nativeType
                && nativeType.getType().equals(type)) {
            return result.setKind(DataType.Kind.NATIVE)
                    .setName(nativeType.toString())
                    .build();
        } else {
            return result.setKind(DataType.Kind.CUSTOM).setName(type.toString()).build();
        }
        return result.addAllParameters(toDataTypes(type.subTypes())).build();
    }

    /** Converts a stored type whose user types, if any, belong to {@code keyspace}. */
    public static AbstractType<?> toAbstractType(String keyspace, DataType type) {
        List<AbstractType<?>> parameters = type.getParametersList().stream()
                .<AbstractType<?>>map(parameter -> toAbstractType(keyspace, parameter))
                .toList();
        AbstractType<?> result = switch (type.getKind()) {
            case NATIVE ->
                CQL3Type.Native.valueOf(type.getName().toUpperCase(Locale.ROOT)).getType();
            case CUSTOM -> TypeParser.parse(type.getName());
            case LIST -> ListType.getInstance(parameters.get(0), type.getMultiCell());
            case SET -> SetType.getInstance(parameters.get(0), type.getMultiCell());
            case MAP -> MapType.getInstance(parameters.get(0), parameters.get(1), type.getMultiCell());
            case VECTOR -> VectorType.getInstance(parameters.get(0), type.getDimension());
            case TUPLE -> new TupleType(parameters);
            case USER ->
                new UserType(
                        keyspace,
                        ByteBufferUtil.bytes(type.getName()),
                        type.getFieldNamesList().stream()
                                .map(FieldIdentifier::forInternalString)
                                .toList(),
                        parameters,
                        type.getMultiCell());
            case KIND_UNSPECIFIED, UNRECOGNIZED ->
                throw new IllegalArgumentException("Unknown type kind " + type.getKindValue());
        };
        return type.getReversed() ? ReversedType.getInstance(result) : result;
    }

    static List<DataType> toDataTypes(List<AbstractType<?>> types) {
        return types.stream().map(TypeConverter::toDataType).toList();
    }
}
