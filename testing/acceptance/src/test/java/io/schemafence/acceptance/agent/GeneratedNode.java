package io.schemafence.acceptance.agent;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.Empty;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.SerializationHeader;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PinnedEntries;
import io.schemafence.protocol.plugin.PinnedEntry;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PinnedSstable;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.PluginServer;
import io.schemafence.repository.pack.Extents;
import io.schemafence.testkit.density.GeneratedSstables;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.slf4j.LoggerFactory;

/** Answers the plugin's snapshot calls from generated files, for more files than a real node can hold open here. */
final class GeneratedNode implements AutoCloseable {
    static final HostId HOST_ID = new HostId(new UUID(7, 7));

    private static final int SSTABLES_PER_TABLE = 10;

    private static final DataType KEY_TYPE =
            DataType.newBuilder().setKind(DataType.Kind.NATIVE).setName("int").build();

    private final Path directory;
    private final PluginServer server;
    private final Set<Long> liveSstables = new ConcurrentSkipListSet<>();
    private final Map<String, Set<Long>> pinsByAttempt = new ConcurrentHashMap<>();

    GeneratedNode(Path directory, Path socket) throws IOException {
        this.directory = directory;
        MethodTable methods = new MethodTable();
        methods.register(
                PluginMethods.GET_NODE_STATE,
                request -> NodeState.newBuilder()
                        .setPluginBackupProtocolVersion(BackupProtocol.VERSION)
                        .setHostId(HOST_ID.toBytes())
                        .addDataDirectories(directory.toString())
                        .build());
        methods.register(PluginMethods.CREATE_SNAPSHOT, request -> {
            pinsByAttempt
                    .computeIfAbsent(request.getAttemptId(), unused -> ConcurrentHashMap.newKeySet())
                    .addAll(liveSstables);
            return PinnedSnapshot.newBuilder()
                    .setInstanceId("generated")
                    .setReady(true)
                    .addAllHandles(liveSstables)
                    .build();
        });
        methods.register(
                PluginMethods.DESCRIBE_ENTRIES,
                request -> PinnedEntries.newBuilder()
                        .addAllEntries(Lists.transform(request.getHandlesList(), this::describeSstable))
                        .build());
        methods.register(PluginMethods.RELEASE_ENTRIES, request -> {
            request.getHandlesList()
                    .forEach(pinsByAttempt.getOrDefault(request.getAttemptId(), new HashSet<>())::remove);
            return Empty.getDefaultInstance();
        });
        methods.register(PluginMethods.END_SNAPSHOT, request -> {
            pinsByAttempt.remove(request.getAttemptId());
            return Empty.getDefaultInstance();
        });
        methods.register(PluginMethods.RENEW_SNAPSHOT, request -> Empty.getDefaultInstance());

        server = PluginServer.start(
                socket,
                methods,
                new ThreadFactoryBuilder().setDaemon(true).build(),
                LoggerFactory.getLogger(GeneratedNode.class)::error);
    }

    /** Writes the SSTables with numbers from {@code first} until {@code end}, each of about 7 KB. */
    void addSmallSstables(long first, long end) {
        LongStream.range(first, end).parallel().forEach(number -> addSstable(number, 2000));
    }

    /** Writes an SSTable whose Data.db is sparse, apart from 2,000 random bytes in each 16 MiB. */
    void addSstable(long number, long dataBytes) {
        try {
            Files.createDirectories(getTableDirectory(number));
            for (String component : GeneratedSstables.COMPONENTS) {
                Files.write(
                        getPath(number, component),
                        ByteBuffer.allocate(component.equals("Statistics.db") ? 4700 : 64)
                                .putLong(number)
                                .array());
            }
            Files.writeString(
                    getPath(number, "Digest.crc32"),
                    Long.toString(writeSparseFile(getPath(number, "Data.db"), dataBytes, new Random(number))));
            liveSstables.add(number);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void removeSstables(Predicate<Long> numbers) {
        liveSstables.removeIf(numbers);
    }

    Set<Long> getPins(StartAttemptRequest attempt) {
        return Set.copyOf(pinsByAttempt.getOrDefault(attempt.getAttemptId(), Set.of()));
    }

    Path getPath(long number, String component) {
        return getTableDirectory(number).resolve(GeneratedSstables.getFileName(number, component));
    }

    ClusterSchema describeSchema() {
        return ClusterSchema.newBuilder()
                .addKeyspaces(KeyspaceDefinition.newBuilder().setName("generated"))
                .addAllTables(liveSstables.stream()
                        .map(GeneratedNode::getTableId)
                        .distinct()
                        .map(id -> TableDefinition.newBuilder()
                                .setId(id.toBytes())
                                .setKeyspace("generated")
                                .setName(id.toString())
                                .addColumns(ColumnDefinition.newBuilder()
                                        .setName("id")
                                        .setKind(ColumnKind.COLUMN_KIND_PARTITION_KEY)
                                        .setType(KEY_TYPE))
                                .build())
                        .toList())
                .build();
    }

    private static TableId getTableId(long number) {
        return new TableId(UUID.nameUUIDFromBytes(Longs.toByteArray(number / SSTABLES_PER_TABLE)));
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private PinnedEntry describeSstable(long number) {
        return PinnedEntry.newBuilder()
                .setHandle(number)
                .setHeader(SerializationHeader.newBuilder().addPartitionKeyTypes(KEY_TYPE))
                .setTableId(getTableId(number).toBytes())
                .setSstable(PinnedSstable.newBuilder()
                        .setDirectory(getTableDirectory(number).toString())
                        .setName(GeneratedSstables.getName(number))
                        .addAllComponents(GeneratedSstables.COMPONENTS))
                .build();
    }

    private Path getTableDirectory(long number) {
        return directory.resolve("table-" + getTableId(number));
    }

    /** Returns the file's CRC-32. */
    private static long writeSparseFile(Path path, long size, Random random) throws IOException {
        CRC32 crc = new CRC32();
        byte[] randomBytes = new byte[2000];
        byte[] block = new byte[(int) Math.min(size, Extents.MAX_LENGTH)];
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            for (long offset = 0; offset < size; offset += block.length) {
                random.nextBytes(randomBytes);
                System.arraycopy(randomBytes, 0, block, 0, randomBytes.length);
                file.seek(offset);
                file.write(randomBytes);
                crc.update(block, 0, (int) Math.min(block.length, size - offset));
            }
            file.setLength(size);
        }
        return crc.getValue();
    }
}
