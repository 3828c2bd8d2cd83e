package io.schemafence.manager.restore.plan;

import static io.schemafence.repository.cql.KeyspaceStatements.renderSignature;

import com.google.common.collect.Maps;
import io.schemafence.protocol.format.AggregateDefinition;
import io.schemafence.protocol.format.FunctionDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.UserTypeDefinition;
import io.schemafence.repository.cql.TypeCompatibility;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Compares the types, functions and aggregates of two keyspaces. A restore never alters one that exists. */
final class KeyspaceMembers {
    private KeyspaceMembers() {}

    /**
     * Returns {@code expected} without the members that {@code present} has. A type whose creation was interrupted stays.
     *
     * @throws TargetChangedException if a type of {@code present} would misread the saved values
     */
    static KeyspaceDefinition subtractPresent(KeyspaceDefinition expected, KeyspaceDefinition present) {
        KeyspaceDefinition.Builder missing = subtractByName(expected, present).toBuilder();
        forEachDifference(
                expected.getTypesList(), present.getTypesList(), KeyspaceMembers::getTypeName, (saved, existing) -> {
                    if (!canHold(existing, saved) && !canHold(saved, existing)) {
                        throw new TargetChangedException("Another client created or altered type " + expected.getName()
                                + "." + getTypeName(saved) + " during the restore");
                    }
                    // The plan is refused if a type that existed before has fewer fields.
                    if (existing.getType().getFieldNamesCount()
                            < saved.getType().getFieldNamesCount()) {
                        missing.addTypes(saved);
                    }
                });
        return missing.build();
    }

    /** Returns {@code expected} without the members whose names or signatures {@code present} has. */
    static KeyspaceDefinition subtractByName(KeyspaceDefinition expected, KeyspaceDefinition present) {
        return expected.toBuilder()
                .clearTypes()
                .addAllTypes(
                        subtractByKey(expected.getTypesList(), present.getTypesList(), KeyspaceMembers::getTypeName))
                .clearFunctions()
                .addAllFunctions(subtractByKey(
                        expected.getFunctionsList(), present.getFunctionsList(), KeyspaceMembers::getFunctionSignature))
                .clearAggregates()
                .addAllAggregates(subtractByKey(
                        expected.getAggregatesList(),
                        present.getAggregatesList(),
                        KeyspaceMembers::getAggregateSignature))
                .build();
    }

    static void checkCompatibility(KeyspaceDefinition expected, KeyspaceDefinition present, Findings findings) {
        String prefix = expected.getName() + ".";
        String isKept = " differs from the backup's, and stays as it is";
        forEachDifference(
                expected.getTypesList(), present.getTypesList(), KeyspaceMembers::getTypeName, (saved, existing) -> {
                    if (!TypeCompatibility.describesLiveCells(existing.getType(), saved.getType())) {
                        findings.addProblem("Type " + prefix + getTypeName(saved) + " has the fields "
                                + existing.getType().getFieldNamesList() + ", whose types cannot hold the backup's "
                                + saved.getType().getFieldNamesList()
                                + "; restore into another keyspace with --rename");
                    } else if (!TypeCompatibility.hasSameFieldNames(existing.getType(), saved.getType())) {
                        findings.addProblem("Type " + prefix + getTypeName(saved) + " has the fields "
                                + existing.getType().getFieldNamesList() + ", and the backup's has "
                                + saved.getType().getFieldNamesList()
                                + "; their names and order must match, also in nested types."
                                + " Change the type, or restore into another keyspace with --rename");
                    } else if (!existing.getType().equals(saved.getType())) {
                        findings.addWarning("Type " + prefix + getTypeName(saved) + isKept);
                    }
                });
        forEachDifference(
                expected.getFunctionsList(),
                present.getFunctionsList(),
                KeyspaceMembers::getFunctionSignature,
                (saved, existing) -> findings.addWarning("Function " + prefix + getFunctionSignature(saved) + isKept));
        forEachDifference(
                expected.getAggregatesList(),
                present.getAggregatesList(),
                KeyspaceMembers::getAggregateSignature,
                (saved, existing) ->
                        findings.addWarning("Aggregate " + prefix + getAggregateSignature(saved) + isKept));
    }

    private static boolean canHold(UserTypeDefinition longer, UserTypeDefinition shorter) {
        return TypeCompatibility.describesLiveCells(longer.getType(), shorter.getType())
                && TypeCompatibility.hasSameFieldNames(longer.getType(), shorter.getType());
    }

    private static <T> List<T> subtractByKey(List<T> expected, List<T> present, Function<T, String> getKey) {
        Map<String, T> presentByKey = Maps.uniqueIndex(present, getKey::apply);
        return expected.stream()
                .filter(member -> !presentByKey.containsKey(getKey.apply(member)))
                .toList();
    }

    private static <T> void forEachDifference(
            List<T> expected, List<T> present, Function<T, String> getKey, BiConsumer<T, T> action) {
        Map<String, T> presentByKey = Maps.uniqueIndex(present, getKey::apply);
        for (T member : expected) {
            T existing = presentByKey.get(getKey.apply(member));
            if (existing != null && !existing.equals(member)) {
                action.accept(member, existing);
            }
        }
    }

    private static String getTypeName(UserTypeDefinition type) {
        return type.getType().getName();
    }

    private static String getFunctionSignature(FunctionDefinition function) {
        return renderSignature(function.getName(), function.getArgumentTypesList());
    }

    private static String getAggregateSignature(AggregateDefinition aggregate) {
        return renderSignature(aggregate.getName(), aggregate.getArgumentTypesList());
    }
}
