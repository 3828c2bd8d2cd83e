package io.schemafence.repository.cql;

import io.schemafence.protocol.format.Annotations;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.UserTypeDefinition;
import io.schemafence.protocol.id.TableId;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Compares two schemas element by element. */
public final class SchemaDiff {
    private SchemaDiff() {}

    /**
     * Returns the differences in order of name. An added or removed element is reported without its parts. A table
     * that was dropped and created again differs in its ID.
     */
    public static List<SchemaDifference> compare(ClusterSchema before, ClusterSchema after) {
        Set<TableDefinition> unchangedTables = new HashSet<>(before.getTablesList());
        unchangedTables.retainAll(new HashSet<>(after.getTablesList()));
        List<SchemaDifference> differences = new ArrayList<>();
        compareChildren(buildTree(before, unchangedTables), buildTree(after, unchangedTables), differences);
        return differences;
    }

    private record Element(String kind, String name, String definition, Map<String, Element> children) {
        Element addChild(String childKind, String childName, String childDefinition) {
            String separator = name.isEmpty() || childName.isEmpty() ? "" : ".";
            Element child = new Element(childKind, name + separator + childName, childDefinition, new TreeMap<>());
            children.put(childName + " " + childKind, child);
            return child;
        }

        void addAnnotations(Annotations annotations) {
            addChild("comment", "", CqlText.quoteText(annotations.getComment()));
            addChild("security label", "", CqlText.quoteText(annotations.getSecurityLabel()));
        }
    }

    private static void compareChildren(Element before, Element after, List<SchemaDifference> differences) {
        Map<String, Element> children = new TreeMap<>(before.children());
        children.putAll(after.children());
        children.forEach((key, child) -> {
            Element oldChild = before.children().get(key);
            if (oldChild == null) {
                differences.add(new SchemaDifference(child.kind(), child.name(), null, child.definition()));
            } else if (!after.children().containsKey(key)) {
                differences.add(new SchemaDifference(child.kind(), child.name(), child.definition(), null));
            } else {
                if (!oldChild.definition().equals(child.definition())) {
                    differences.add(new SchemaDifference(
                            child.kind(), child.name(), oldChild.definition(), child.definition()));
                }
                compareChildren(oldChild, child, differences);
            }
        });
    }

    private static Element buildTree(ClusterSchema schema, Set<TableDefinition> omittedTables) {
        Element root = new Element("schema", "", "", new TreeMap<>());
        schema.getKeyspacesList().forEach(keyspace -> addKeyspace(root, keyspace));
        schema.getTablesList().stream()
                .filter(table -> !omittedTables.contains(table))
                .forEach(table -> addTable(root, table));
        return root;
    }

    private static void addKeyspace(Element root, KeyspaceDefinition keyspace) {
        Element element =
                root.addChild("keyspace", keyspace.getName(), CqlText.renderMap(keyspace.getReplicationMap()));
        element.addAnnotations(keyspace.getAnnotations());
        keyspace.getOptionsMap().forEach((name, value) -> element.addChild("option", name, value));
        keyspace.getTypesList().forEach(type -> addType(element, type));
        keyspace.getFunctionsList()
                .forEach(function -> element.addChild(
                        "function",
                        KeyspaceStatements.renderSignature(function.getName(), function.getArgumentTypesList()),
                        KeyspaceStatements.renderFunction(keyspace.getName(), function)));
        keyspace.getAggregatesList()
                .forEach(aggregate -> element.addChild(
                        "aggregate",
                        KeyspaceStatements.renderSignature(aggregate.getName(), aggregate.getArgumentTypesList()),
                        KeyspaceStatements.renderAggregate(keyspace.getName(), aggregate)));
    }

    private static void addType(Element keyspace, UserTypeDefinition definition) {
        DataType type = definition.getType();
        Element element = keyspace.addChild("type", type.getName(), String.join(", ", type.getFieldNamesList()));
        element.addAnnotations(definition.getAnnotations());
        for (int index = 0; index < type.getFieldNamesCount(); index++) {
            String field = type.getFieldNames(index);
            element.addChild("field", field, CqlTypes.render(type.getParameters(index)))
                    .addAnnotations(definition.getFieldAnnotationsOrDefault(field, Annotations.getDefaultInstance()));
        }
    }

    private static void addTable(Element root, TableDefinition table) {
        Element element = root.addChild(
                table.hasView() ? "view" : "table",
                table.getKeyspace() + "." + table.getName(),
                "ID " + TableId.fromBytes(table.getId()));
        element.addAnnotations(table.getAnnotations().toBuilder().clearComment().build());
        element.addChild("primary key", "", CreateStatement.renderPrimaryKey(table.getColumnsList()));
        element.addChild("filter", "", table.hasView() ? ViewFilter.renderFilter(table) : "");
        for (ColumnDefinition column : table.getColumnsList()) {
            Element child = element.addChild(
                    "column",
                    column.getName(),
                    CreateStatement.renderColumn(table, column)
                            + (column.getType().getReversed() ? " DESC" : ""));
            child.addAnnotations(column.getAnnotations());
            if (column.getConstraintsCount() > 0) {
                child.addChild("constraint", "", String.join(" AND ", column.getConstraintsList()));
            }
        }
        table.getDroppedColumnsList()
                .forEach(column -> element.addChild(
                        "column drop",
                        column.getName(),
                        Instant.EPOCH
                                .plus(column.getDroppedAtMicros(), ChronoUnit.MICROS)
                                .toString()));
        CreateStatement.renderOptions(table).forEach((name, value) -> element.addChild("option", name, value));
        table.getIndexesList()
                .forEach(
                        index -> element.addChild("index", index.getName(), CreateStatement.renderIndex(table, index)));
        table.getTriggersMap().forEach((name, className) -> element.addChild("trigger", name, className));
    }
}
