package io.schemafence.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.protocol.selection.TableSelection;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that select tables. */
public final class SelectionOptions {
    @Option(
            names = "--include",
            paramLabel = "GLOB",
            split = ",",
            description = "Only the tables whose keyspace.table matches.")
    List<String> includes = new ArrayList<>();

    @Option(
            names = "--exclude",
            paramLabel = "GLOB",
            split = ",",
            description = "Omit the tables whose keyspace.table matches.")
    List<String> excludes = new ArrayList<>();

    public TableSelection toSelection() {
        return new TableSelection(includes, excludes).checkExcludeSyntax();
    }

    /** Returns a request body with the validated globs. */
    public ObjectNode createRequestBody() {
        TableSelection selection = toSelection();
        ObjectNode body = JsonTrees.createObject();
        body.set("includes", JsonTrees.createArray(selection.includes()));
        return body.set("excludes", JsonTrees.createArray(selection.excludes()));
    }
}
