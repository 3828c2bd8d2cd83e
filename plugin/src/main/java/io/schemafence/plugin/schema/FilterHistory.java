package io.schemafence.plugin.schema;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.cql3.FieldIdentifier;
import org.apache.cassandra.cql3.functions.FunctionName;
import org.apache.cassandra.db.marshal.UserType;

/**
 * The statements since a view's creation that can change the meaning of its filter's text.
 *
 * @param isComplete false if the metadata log does not reach back to the view's creation
 * @param renames in the order of the log
 * @param functionNames the functions that were created or replaced
 */
record FilterHistory(boolean isComplete, List<FieldRename> renames, Set<FunctionName> functionNames) {
    static final FilterHistory UNCHANGED = new FilterHistory(true, List.of(), Set.of());
    static final FilterHistory UNKNOWN = new FilterHistory(false, List.of(), Set.of());

    /** One ALTER TYPE statement. {@code newNames} is keyed by the old names. */
    record FieldRename(long epoch, String typeName, Map<FieldIdentifier, FieldIdentifier> newNames) {}

    /** Returns the indexes of the fields of {@code type} that have had {@code name}. */
    List<Integer> findFieldIndexes(UserType type, FieldIdentifier name) {
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < type.size(); index++) {
            if (listFieldNames(type, index).contains(name)) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    /** Returns whether a field of any type has lost or gained {@code name}. */
    boolean isRenamed(FieldIdentifier name) {
        return renames.stream()
                .map(FieldRename::newNames)
                .anyMatch(names -> names.containsKey(name) || names.containsValue(name));
    }

    private Set<FieldIdentifier> listFieldNames(UserType type, int index) {
        FieldIdentifier name = type.fieldName(index);
        Set<FieldIdentifier> names = new HashSet<>(Set.of(name));
        for (FieldRename rename : Lists.reverse(renames)) {
            if (rename.typeName().equals(type.getNameAsString())) {
                name = findOldName(rename, name);
                names.add(name);
            }
        }
        return names;
    }

    private static FieldIdentifier findOldName(FieldRename rename, FieldIdentifier newName) {
        return rename.newNames().entrySet().stream()
                .filter(entry -> entry.getValue().equals(newName))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(newName);
    }
}
