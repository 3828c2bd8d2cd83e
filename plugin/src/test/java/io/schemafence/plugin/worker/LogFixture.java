package io.schemafence.plugin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.schema.HeaderConverter;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.LogRecords;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.apache.cassandra.cql3.statements.schema.CreateTableStatement;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.TableMetadataRef;
import org.apache.cassandra.schema.Types;
import org.apache.cassandra.schema.UserFunctions;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Writes log inputs with Cassandra's serializer, and reads staged SSTables with Cassandra's reader. */
final class LogFixture {
    static final int MESSAGING_VERSION = MessagingService.VERSION_60;

    private LogFixture() {}

    static TableMetadata parseTable(String columns, Types types) {
        return CreateTableStatement.parse(
                        "CREATE TABLE log.rows " + columns, "log", "rows", types, UserFunctions.none())
                .id(TableId.fromLong(1))
                .partitioner(Murmur3Partitioner.instance)
                .offline()
                .build();
    }

    /** Returns the update as the commit log holds it, without the table's ID and epoch. */
    static LogRecord createRecord(long position, PartitionUpdate update) {
        byte[] bytes = ByteBufferUtil.getArray(PartitionUpdate.toBytes(update, MESSAGING_VERSION));
        int start =
                update.metadata().id.serializedSize() + (int) Epoch.serializer.serializedSize(update.metadata().epoch);
        return new LogRecord(new LogPosition(position), ByteString.copyFrom(bytes, start, bytes.length - start));
    }

    /** Returns an input with every position and token, whose header has the columns of {@code table}. */
    static MergeInput.Builder writeLog(Path directory, TableMetadata table, List<? extends Iterable<LogRecord>> runs)
            throws IOException {
        Path path = Files.createTempFile(directory, "log", "");
        MergeInput.Builder input = MergeInput.newBuilder()
                .addAllRanges(TokenRanges.toRanges(TokenRanges.WHOLE_RING))
                .setSelectedFraction(1);
        input.getLogBuilder()
                .setCutPosition(Long.MAX_VALUE)
                .setHeader(HeaderConverter.convertHeader(SerializationHeader.makeWithoutStats(table)));
        try (OutputStream file = new BufferedOutputStream(Files.newOutputStream(path))) {
            for (Iterable<LogRecord> run : runs) {
                CountingOutputStream output = new CountingOutputStream(file);
                LogRecords.Writer writer = new LogRecords.Writer(output);
                for (LogRecord record : run) {
                    writer.writeRecord(record);
                }
                input.getLogBuilder().addFileSizes(output.getCount()).addMessagingVersions(MESSAGING_VERSION);
            }
        }
        return input.putFiles(
                SstableComponents.DATA,
                InputFile.newBuilder()
                        .setPath(path.toString())
                        .setSize(Files.size(path))
                        .build());
    }

    /** Returns an input with every token. */
    static MergeInput describeSstable(StagedSstable staged) {
        MergeInput.Builder input = MergeInput.newBuilder()
                .setName(staged.getName())
                .setSelectedFraction(1)
                .addAllRanges(TokenRanges.toRanges(TokenRanges.WHOLE_RING));
        staged.getComponentSizesMap()
                .forEach((component, size) -> input.putFiles(
                        component,
                        InputFile.newBuilder()
                                .setPath(SstableComponents.getStagedPath(staged, component)
                                        .toString())
                                .setSize(size)
                                .build()));
        return input.build();
    }

    static BuildSstableRequest.Builder createRequest(Path directory, TableMetadata table) throws IOException {
        return BuildSstableRequest.newBuilder()
                .setTable(new SchemaConverter().convertTable(table))
                .setOutputDirectory(
                        Files.createTempDirectory(directory, "output").toString());
    }

    static void scanPartitions(BuildResult result, TableMetadata table, Consumer<UnfilteredRowIterator> consumer) {
        assertThat(result.getUnreadableInput().getReason()).isEmpty();
        for (StagedSstable staged : result.getSstablesList()) {
            File dataFile = new File(SstableComponents.getStagedPath(staged, SstableComponents.DATA));
            SSTableReader reader = SSTableReader.openNoValidation(
                    null,
                    Descriptor.fromFileWithComponent(dataFile, table.keyspace, table.name).left,
                    TableMetadataRef.forOfflineTools(table));
            try (ISSTableScanner scanner = reader.getScanner()) {
                scanner.forEachRemaining(consumer);
            } finally {
                reader.selfRef().release();
            }
        }
    }
}
