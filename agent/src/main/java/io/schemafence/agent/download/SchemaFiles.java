package io.schemafence.agent.download;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.cql.InitialSchema;
import io.schemafence.repository.cql.SchemaScript;
import io.schemafence.repository.cql.TableStatements;
import io.schemafence.repository.cql.ViewFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The CQL scripts of a download. A backup has no rows of most views, and an import derives
 * no view rows, so a second script builds the views from the loaded tables.
 */
final class SchemaFiles {
    private static final String SCHEMA_FILE_NAME = "schema.cql";
    private static final String VIEWS_FILE_NAME = "views.cql";

    private final ClusterSchema schema;
    private final List<TableDefinition> rebuiltViews = new ArrayList<>();
    private final List<String> columnListWarnings = new ArrayList<>();

    /** Refuses a {@code schema} with a view that the scripts cannot build from its table. */
    SchemaFiles(ClusterSchema schema) {
        this.schema = schema;
        Map<ByteString, TableDefinition> tablesById = Maps.uniqueIndex(schema.getTablesList(), TableDefinition::getId);
        schema.getTablesList().stream()
                .filter(TableDefinition::hasView)
                .forEach(view -> addView(
                        view,
                        Objects.requireNonNull(tablesById.get(view.getView().getBaseTableId()))));
    }

    private void addView(TableDefinition view, TableDefinition base) {
        String name = view.getKeyspace() + "." + view.getName();
        Optional<String> problem = InitialSchema.hasRejectedType(view)
                ? Optional.of("its key has gained a duration, so only `schemafence restore` can build it")
                : ViewFilter.findAmbiguity(schema, view);
        if (problem.isPresent()) {
            throw new InvalidInputException(
                    "View " + name + ": " + problem.get() + "; download with --exclude " + name);
        }
        TableDefinition.Builder rebuilt = view.toBuilder();
        if (!TableStatements.selectEarlyViews(base, List.of(view)).isEmpty()) {
            rebuilt.getViewBuilder().setIncludeAllColumns(false);
            columnListWarnings.add(VIEWS_FILE_NAME + " lists the columns of view " + name
                    + ", because Cassandra rejects SELECT * on a table with a static column");
        }
        rebuiltViews.add(rebuilt.build());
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
            warnings.add("The download lacks rows of views; run " + VIEWS_FILE_NAME + " once the tables are loaded");
        }
        warnings.addAll(columnListWarnings);
        return warnings;
    }
}
