package io.schemafence.plugin.fill;

import io.schemafence.plugin.log.MutationFilter;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.cassandra.exceptions.CoordinatorBehindException;
import org.apache.cassandra.exceptions.UnknownTableException;
import org.apache.cassandra.hints.HintMessage;
import org.apache.cassandra.hints.SerializableHintMessage;
import org.apache.cassandra.io.IVersionedAsymmetricSerializer;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.io.util.DataInputPlus;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.io.util.DataOutputPlus;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.NoSpamLogger;
import org.apache.cassandra.utils.UUIDSerializer;
import org.apache.cassandra.utils.vint.VIntCoding;
import org.slf4j.LoggerFactory;

/**
 * Lets this node acknowledge a hint of a dropped table, such as one that a restore replaced while the node was down.
 *
 * <p>Cassandra's deserializer discards such a hint after an {@link UnknownTableException}, but 6.0-alpha2 wraps that in a
 * {@link CoordinatorBehindException}. The sender then repeats the hint forever, and delivers no later one of any table.
 *
 * <p>A batch's updates of one key are one hint. Only the dropped tables' updates are removed from it.
 */
final class DroppedTableHints
        implements IVersionedAsymmetricSerializer<SerializableHintMessage, HintMessage>, AutoCloseable {
    private final FormerTables formerTables = new FormerTables();
    private Supplier<?> originalSupplier = () -> HintMessage.serializer;

    private DroppedTableHints() {}

    /** Wraps Cassandra's deserializer of hints until the result is closed. */
    static DroppedTableHints install() {
        DroppedTableHints serializer = new DroppedTableHints();
        serializer.originalSupplier = replaceSupplier(() -> serializer);
        return serializer;
    }

    @Override
    public void close() {
        var unused = replaceSupplier(originalSupplier);
        formerTables.close();
    }

    @Override
    public void serialize(SerializableHintMessage message, DataOutputPlus output, int version) throws IOException {
        HintMessage.serializer.serialize(message, output, version);
    }

    @Override
    public long serializedSize(SerializableHintMessage message, int version) {
        return HintMessage.serializer.serializedSize(message, version);
    }

    /** Decodes a copy, so that {@code input} is at the end of the message after a failure too. */
    @Override
    public HintMessage deserialize(DataInputPlus input, int version) throws IOException {
        UUID hostId = UUIDSerializer.serializer.deserialize(input, version);
        ByteBuffer hint = ByteBufferUtil.readWithVIntLength(input);
        try {
            return decodeMessage(hostId, hint, version);
        } catch (CoordinatorBehindException e) {
            // This node is past the table's epoch, so it has applied the table's creation.
            if (e.getCause() instanceof UnknownTableException unknown
                    && ClusterMetadata.current().schema.getTableMetadata(unknown.id) == null) {
                Optional<ByteBuffer> remainder = removeDroppedTables(hint);
                return remainder.isEmpty()
                        ? createDiscardedHint(hostId, unknown.id)
                        : decodeMessage(hostId, remainder.get(), version);
            }
            throw e;
        }
    }

    private static HintMessage decodeMessage(UUID hostId, ByteBuffer hint, int version) throws IOException {
        try (DataOutputBuffer message = new DataOutputBuffer()) {
            UUIDSerializer.serializer.serialize(hostId, message, version);
            ByteBufferUtil.writeWithVIntLength(hint, message);
            return HintMessage.serializer.deserialize(new DataInputBuffer(message.buffer(), false), version);
        }
    }

    /** Returns {@code hint} with the updates of existing tables, or empty if it has none that can be found. */
    private Optional<ByteBuffer> removeDroppedTables(ByteBuffer hint) {
        ByteBuffer input = ByteBuffer.wrap(ByteBufferUtil.getArray(hint));
        try (DataOutputBuffer output = new DataOutputBuffer()) {
            output.writeLong(input.getLong()); // The creation time.
            output.writeUnsignedVInt(VIntCoding.readUnsignedVInt(input)); // gc_grace_seconds.
            return MutationFilter.copyExistingTables(input, formerTables::findTable, output)
                    ? Optional.of(output.buffer())
                    : Optional.empty();
        } catch (IOException e) {
            NoSpamLogger.log(
                    LoggerFactory.getLogger(DroppedTableHints.class),
                    NoSpamLogger.Level.WARN,
                    1,
                    TimeUnit.MINUTES,
                    "Discarding a hint of a dropped table with its updates of other tables; repair this node",
                    e);
            return Optional.empty();
        }
    }

    private static HintMessage createDiscardedHint(UUID hostId, TableId tableId) {
        try {
            Constructor<HintMessage> constructor = HintMessage.class.getDeclaredConstructor(UUID.class, TableId.class);
            constructor.setAccessible(true);
            return constructor.newInstance(hostId, tableId);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot create the HintMessage of dropped table " + tableId, e);
        }
    }

    /** Sets the supplier of the verb's serializer, and returns the previous one. */
    private static Supplier<?> replaceSupplier(Supplier<?> supplier) {
        Field field = FBUtilities.getProtectedField(Verb.class, "serializer");
        try {
            Supplier<?> previous = (Supplier<?>) field.get(Verb.HINT_REQ);
            field.set(Verb.HINT_REQ, supplier);
            return previous;
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot set " + field, e);
        }
    }
}
