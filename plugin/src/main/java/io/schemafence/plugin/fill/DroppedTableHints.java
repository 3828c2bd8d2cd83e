package io.schemafence.plugin.fill;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.UUID;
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
import org.apache.cassandra.utils.UUIDSerializer;

/**
 * Lets this node acknowledge a hint of a dropped table, such as one that a restore replaced while the node was down.
 *
 * <p>Cassandra's deserializer discards such a hint after an {@link UnknownTableException}, but 6.0-alpha2 wraps that in a
 * {@link CoordinatorBehindException}. The sender then repeats the hint forever, and delivers no later one of any table.
 */
final class DroppedTableHints
        implements IVersionedAsymmetricSerializer<SerializableHintMessage, HintMessage>, AutoCloseable {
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
        try (DataOutputBuffer copy = new DataOutputBuffer()) {
            UUIDSerializer.serializer.serialize(hostId, copy, version);
            ByteBufferUtil.writeWithVIntLength(ByteBufferUtil.readWithVIntLength(input), copy);
            return HintMessage.serializer.deserialize(new DataInputBuffer(copy.buffer(), false), version);
        } catch (CoordinatorBehindException e) {
            // This node is past the table's epoch, so it has applied the table's creation.
            if (e.getCause() instanceof UnknownTableException unknown
                    && ClusterMetadata.current().schema.getTableMetadata(unknown.id) == null) {
                return createDiscardedHint(hostId, unknown.id);
            }
            throw e;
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
