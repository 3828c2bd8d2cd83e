package io.schemafence.agent.download;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.repository.cql.InitialSchema;
import io.schemafence.repository.cql.SchemaScript;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The CQL scripts of a download. A view's saved SSTables lack rows if Cassandra was still building it, and an import derives
 * no view rows, so a second script builds the views from the loaded tables.
 */
final class SchemaFiles {
    private static final String SCHEMA_FILE_NAME = "schema.cql";
    private static final String VIEWS_FILE_NAME = "views.cql";

    private final ClusterSchema schema;
    private final List<TableDefinition> rebuiltViews = new ArrayList<>();
    private final List<TableDefinition> initialViews = new ArrayList<>();

    SchemaFiles(ClusterSchema schema) {
        this.schema = schema;
        Map<ByteString, TableDefinition> tablesById = Maps.uniqueIndex(schema.getTablesList(), TableDefinition::getId);
        for (TableDefinition view : schema.getTablesList()) {
            TableDefinition base =
                    view.hasView() ? tablesById.get(view.getView().getBaseTableId()) : null;
            if (base != null) {
                (InitialSchema.selectViews(base, List.of(view)).isEmpty() ? rebuiltViews : initialViews).add(view);
            }
        }
    }

    /** Writes schema.cql last, because it shows that {@code directory} is complete. */
    void writeFiles(Path directory) throws IOException {
        if (!rebuiltViews.isEmpty()) {
            Files.writeString(directory.resolve(VIEWS_FILE_NAME), SchemaScript.renderViewRebuild(rebuiltViews));
        }
        Files.writeString(directory.resolve(SCHEMA_FILE_NAME), SchemaScript.render(schema));
    }

    List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        if (!rebuiltViews.isEmpty()) {
            warnings.add("The SSTables of views may lack rows; run " + VIEWS_FILE_NAME + " once the tables are loaded");
        }
        initialViews.forEach(
                view -> warnings.add(
                        "The SSTables of view " + view.getKeyspace() + "." + view.getName()
                                + " may lack rows, and Cassandra cannot create it on the loaded table; `schemafence restore` builds it"));
        return warnings;
    }
}
