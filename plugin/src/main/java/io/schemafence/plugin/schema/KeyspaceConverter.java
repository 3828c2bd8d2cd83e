package io.schemafence.plugin.schema;

import static io.schemafence.plugin.schema.ColumnConverter.convertAnnotations;

import io.schemafence.protocol.format.AggregateDefinition;
import io.schemafence.protocol.format.FunctionDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.UserTypeDefinition;
import java.util.Comparator;
import java.util.TreeMap;
import org.apache.cassandra.cql3.FieldIdentifier;
import org.apache.cassandra.cql3.functions.UDAggregate;
import org.apache.cassandra.cql3.functions.UDFunction;
import org.apache.cassandra.cql3.functions.UserFunction;
import org.apache.cassandra.db.marshal.UserType;
import org.apache.cassandra.schema.KeyspaceMetadata;

/** Converts a keyspace, with its types, functions and aggregates, to the stored form. */
final class KeyspaceConverter {
    private static final Comparator<UserFunction> BY_SIGNATURE =
            Comparator.comparing(function -> function.name().name + " " + function.argumentsList());

    private KeyspaceConverter() {}

    static KeyspaceDefinition convertKeyspace(KeyspaceMetadata keyspace) {
        KeyspaceDefinition.Builder result = KeyspaceDefinition.newBuilder()
                .setName(keyspace.name)
                .putAllReplication(new TreeMap<>(keyspace.params.replication.asMap()))
                .putAllOptions(OptionConverter.convertKeyspaceOptions(keyspace.params));
        keyspace.types.stream()
                .sorted(Comparator.comparing(UserType::getNameAsString))
                .forEach(type -> result.addTypes(convertUserType(type)));
        keyspace.userFunctions
                .udfs()
                .sorted(BY_SIGNATURE)
                .forEach(function -> result.addFunctions(convertFunction(function)));
        keyspace.userFunctions
                .udas()
                .sorted(BY_SIGNATURE)
                .forEach(aggregate -> result.addAggregates(convertAggregate(aggregate)));
        convertAnnotations(keyspace.params.comment, keyspace.params.securityLabel)
                .ifPresent(result::setAnnotations);
        return result.build();
    }

    private static UserTypeDefinition convertUserType(UserType type) {
        UserTypeDefinition.Builder result = UserTypeDefinition.newBuilder().setType(TypeConverter.toDataType(type));
        convertAnnotations(type.comment, type.securityLabel).ifPresent(result::setAnnotations);
        type.fieldNames().stream()
                .sorted(Comparator.comparing(FieldIdentifier::toString))
                .forEach(field -> convertAnnotations(type.fieldComment(field), type.fieldSecurityLabel(field))
                        .ifPresent(annotations -> result.putFieldAnnotations(field.toString(), annotations)));
        return result.build();
    }

    private static FunctionDefinition convertFunction(UDFunction function) {
        return FunctionDefinition.newBuilder()
                .setName(function.name().name)
                .addAllArgumentNames(
                        function.argNames().stream().map(Object::toString).toList())
                .addAllArgumentTypes(TypeConverter.toDataTypes(function.argTypes()))
                .setReturnType(TypeConverter.toDataType(function.returnType()))
                .setCalledOnNullInput(function.isCalledOnNullInput())
                .setLanguage(function.language())
                .setBody(function.body())
                .build();
    }

    private static AggregateDefinition convertAggregate(UDAggregate aggregate) {
        AggregateDefinition.Builder result = AggregateDefinition.newBuilder()
                .setName(aggregate.name().name)
                .addAllArgumentTypes(TypeConverter.toDataTypes(aggregate.argTypes()))
                .setStateFunction(aggregate.stateFunction().name().name)
                .setStateType(TypeConverter.toDataType(aggregate.stateType()));
        if (aggregate.finalFunction() != null) {
            result.setFinalFunction(aggregate.finalFunction().name().name);
        }
        if (aggregate.initialCondition() != null) {
            result.setInitialCondition(aggregate.stateType().asCQL3Type().toCQLLiteral(aggregate.initialCondition()));
        }
        return result.build();
    }
}
