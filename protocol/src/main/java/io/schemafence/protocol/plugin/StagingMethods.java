package io.schemafence.protocol.plugin;

/** The plugin calls of a restore's data path. */
public final class StagingMethods {
    /** Fails with {@code FAILED_PRECONDITION} if ranges are requested while they move between nodes. */
    public static final PluginMethod<StagingTargetRequest, StagingTarget> GET_TARGET =
            new PluginMethod<>("GetStagingTarget", StagingTargetRequest.parser(), StagingTarget.parser());

    /** Writes and syncs one SSTable that no table knows of. It takes time in proportion to its inputs. */
    public static final PluginMethod<BuildSstableRequest, StagedSstable> BUILD_SSTABLE =
            new PluginMethod<>("BuildSstable", BuildSstableRequest.parser(), StagedSstable.parser());

    /** Moves staged SSTables into a table, and returns when they are durable, indexed and readable. */
    public static final PluginMethod<ImportSstablesRequest, ImportSstablesResponse> IMPORT_SSTABLES =
            new PluginMethod<>("ImportSstables", ImportSstablesRequest.parser(), ImportSstablesResponse.parser());

    private StagingMethods() {}
}
