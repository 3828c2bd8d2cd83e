package io.schemafence.protocol.plugin;

import com.google.protobuf.Empty;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.schema.Grants;

/** The calls of the SSTable worker, which speaks the plugin's protocol. */
public final class WorkerMethods {
    /** The worker prints this line on its standard output once it listens. */
    public static final String READY_LINE = "ready";

    public static final PluginMethod<Empty, Empty> PING = new PluginMethod<>("Ping", Empty.parser(), Empty.parser());

    /** Writes SSTables that no table knows of. It takes time in proportion to its inputs. */
    public static final PluginMethod<BuildSstableRequest, BuildResult> BUILD_SSTABLES =
            new PluginMethod<>("BuildSstables", BuildSstableRequest.parser(), BuildResult.parser());

    public static final PluginMethod<ExpiredCellsRequest, ExpiredCells> COUNT_EXPIRED_CELLS =
            new PluginMethod<>("CountExpiredCells", ExpiredCellsRequest.parser(), ExpiredCells.parser());

    public static final PluginMethod<DecodeGrantsRequest, Grants> DECODE_GRANTS =
            new PluginMethod<>("DecodeGrants", DecodeGrantsRequest.parser(), Grants.parser());

    public static final PluginMethod<DecodeKeyStringsRequest, KeyStrings> DECODE_KEY_STRINGS =
            new PluginMethod<>("DecodeKeyStrings", DecodeKeyStringsRequest.parser(), KeyStrings.parser());

    private WorkerMethods() {}
}
