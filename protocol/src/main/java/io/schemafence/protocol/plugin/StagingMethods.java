package io.schemafence.protocol.plugin;

/** The plugin calls of a restore's data path. */
public final class StagingMethods {
    /** Describes the node. It needs none of the tables to exist. */
    public static final PluginMethod<StagingTargetRequest, StagingTarget> GET_TARGET =
            new PluginMethod<>("GetStagingTarget", StagingTargetRequest.parser(), StagingTarget.parser());

    /** Moves staged SSTables into a table, and returns when they are durable, indexed and readable. */
    public static final PluginMethod<ImportSstablesRequest, ImportSstablesResponse> IMPORT_SSTABLES =
            new PluginMethod<>("ImportSstables", ImportSstablesRequest.parser(), ImportSstablesResponse.parser());

    private StagingMethods() {}
}
