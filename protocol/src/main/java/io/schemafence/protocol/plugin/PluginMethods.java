package io.schemafence.protocol.plugin;

import com.google.protobuf.Empty;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.FallbackTables;
import io.schemafence.protocol.log.ReadLogRequest;
import io.schemafence.protocol.log.ReadLogResponse;

/**
 * The plugin's backup calls. All but {@link #GET_INFO} fail with {@code UNAVAILABLE} while the node starts, and with
 * {@code FAILED_PRECONDITION} on an unsupported node. A call that names a snapshot renews its lease, and fails with
 * {@code NOT_FOUND} if the snapshot has ended.
 */
public final class PluginMethods {
    /** Bounds the memory that one {@link #DESCRIBE_ENTRIES} call takes in the node. */
    public static final int MAX_DESCRIBED_ENTRIES = 2048;

    public static final PluginMethod<Empty, PluginInfo> GET_INFO =
            new PluginMethod<>("GetInfo", Empty.parser(), PluginInfo.parser());

    public static final PluginMethod<NodeStateRequest, NodeState> GET_NODE_STATE =
            new PluginMethod<>("GetNodeState", NodeStateRequest.parser(), NodeState.parser());

    /**
     * Pins every write that the node applied before the call. A repeated or concurrent call with the same attempt ID
     * returns the first call's result until the snapshot ends. Any table's failure fails the call and pins nothing.
     */
    public static final PluginMethod<CreateSnapshotRequest, PinnedSnapshot> CREATE_SNAPSHOT =
            new PluginMethod<>("CreateSnapshot", CreateSnapshotRequest.parser(), PinnedSnapshot.parser());

    /** Fails with {@code NOT_FOUND} for a released entry. */
    public static final PluginMethod<SnapshotEntriesRequest, PinnedEntries> DESCRIBE_ENTRIES =
            new PluginMethod<>("DescribeEntries", SnapshotEntriesRequest.parser(), PinnedEntries.parser());

    /** Allows the entries' files to be deleted. Idempotent. */
    public static final PluginMethod<SnapshotEntriesRequest, Empty> RELEASE_ENTRIES =
            new PluginMethod<>("ReleaseEntries", SnapshotEntriesRequest.parser(), Empty.parser());

    public static final PluginMethod<SnapshotAttemptRequest, Empty> RENEW_SNAPSHOT =
            new PluginMethod<>("RenewSnapshot", SnapshotAttemptRequest.parser(), Empty.parser());

    /** Releases every entry, and cancels the snapshot if it is still being created. Succeeds for an unknown one. */
    public static final PluginMethod<SnapshotAttemptRequest, Empty> END_SNAPSHOT =
            new PluginMethod<>("EndSnapshot", SnapshotAttemptRequest.parser(), Empty.parser());

    public static final PluginMethod<PinnedDefinitionsRequest, PinnedDefinitions> GET_DEFINITIONS =
            new PluginMethod<>("GetDefinitions", PinnedDefinitionsRequest.parser(), PinnedDefinitions.parser());

    /** Saves what a data-only backup keeps in place of a proven schema. Needs no CMS quorum. */
    public static final PluginMethod<SnapshotAttemptRequest, RawSchema> DUMP_RAW_SCHEMA =
            new PluginMethod<>("DumpRawSchema", SnapshotAttemptRequest.parser(), RawSchema.parser());

    /**
     * Fails with {@code UNAVAILABLE} if the barrier finds no CMS quorum, and with {@code DEADLINE_EXCEEDED} if the node does not
     * reach the epoch within the timeout.
     */
    public static final PluginMethod<CaptureSchemaRequest, CaptureSchemaResponse> CAPTURE_SCHEMA =
            new PluginMethod<>("CaptureSchema", CaptureSchemaRequest.parser(), CaptureSchemaResponse.parser());

    /** Fails with {@code UNAVAILABLE} if Cassandra cannot read from the named node. */
    public static final PluginMethod<ReadRolesRequest, ReadRolesResponse> READ_ROLES =
            new PluginMethod<>("ReadRoles", ReadRolesRequest.parser(), ReadRolesResponse.parser());

    public static final PluginMethod<Empty, ClientLatencySample> SAMPLE_CLIENT_LATENCY =
            new PluginMethod<>("SampleClientLatency", Empty.parser(), ClientLatencySample.parser());

    /** Makes the next snapshot capture every memtable anew. Pinned images stay until they are released. */
    public static final PluginMethod<Empty, Empty> DISCARD_IMAGES =
            new PluginMethod<>("DiscardImages", Empty.parser(), Empty.parser());

    public static final PluginMethod<FinishTransactionsRequest, FinishTransactionsResponse> FINISH_TRANSACTIONS =
            new PluginMethod<>(
                    "FinishTransactions", FinishTransactionsRequest.parser(), FinishTransactionsResponse.parser());

    /** Returns at once, with an empty range if nothing new is readable. */
    public static final PluginMethod<ReadLogRequest, ReadLogResponse> READ_LOG =
            new PluginMethod<>("ReadLogFrames", ReadLogRequest.parser(), ReadLogResponse.parser());

    /** Ends the current log, and deletes its files. Idempotent. */
    public static final PluginMethod<Empty, Empty> STOP_LOG =
            new PluginMethod<>("StopLog", Empty.parser(), Empty.parser());

    /** Considers the tables that the log selects. */
    public static final PluginMethod<CutRequest, FallbackTables> LIST_FALLBACK_TABLES =
            new PluginMethod<>("ListFallbackTables", CutRequest.parser(), FallbackTables.parser());

    private PluginMethods() {}
}
