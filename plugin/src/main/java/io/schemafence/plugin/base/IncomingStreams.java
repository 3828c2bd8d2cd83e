package io.schemafence.plugin.base;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.apache.cassandra.db.streaming.CassandraStreamReceiver;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.streaming.StreamEvent;
import org.apache.cassandra.streaming.StreamEventHandler;
import org.apache.cassandra.streaming.StreamManager;
import org.apache.cassandra.streaming.StreamOperation;
import org.apache.cassandra.streaming.StreamReceiveTask;
import org.apache.cassandra.streaming.StreamResultFuture;
import org.apache.cassandra.streaming.StreamSession;
import org.apache.cassandra.streaming.StreamState;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Follows the stream sessions that can still add rows to this node's tables. A failed session can, after it has left
 * Cassandra's {@code StreamManager}. Thread-safe.
 */
final class IncomingStreams implements StreamManager.StreamListener, AutoCloseable {
    private static final Field RECEIVERS = FBUtilities.getProtectedField(StreamSession.class, "receivers");
    private static final Field DONE = FBUtilities.getProtectedField(StreamReceiveTask.class, "done");

    /** These copy rows from a node that stays in the ring, and so keeps its history of writes. A decommissioned one does not. */
    private static final Set<StreamOperation> REPLICA_OPERATIONS = Set.of(
            StreamOperation.REPAIR,
            StreamOperation.BOOTSTRAP,
            StreamOperation.RELOCATION,
            StreamOperation.RESTORE_REPLICA_COUNT,
            StreamOperation.REBUILD);

    private final Set<StreamSession> sessions = ConcurrentHashMap.newKeySet();
    private final BiConsumer<StreamOperation, Set<TableId>> listener;

    /** Whether a session that failed before {@link #observeStreams} may still be adding rows. */
    private volatile boolean mayHaveUnknownTask = true;

    /** {@code listener} gets the tables that a session will receive, before their first file and after {@link #isReceiving} is true. */
    IncomingStreams(BiConsumer<StreamOperation, Set<TableId>> listener) {
        this.listener = listener;
    }

    void observeStreams() {
        StreamManager.instance.addListener(this);
        for (String fieldName : List.of("initiatorStreams", "followerStreams")) {
            Field field = FBUtilities.getProtectedField(StreamManager.class, fieldName);
            for (Object stream : ((Map<?, ?>) readField(field, StreamManager.instance)).values()) {
                onRegister((StreamResultFuture) stream);
                ((StreamResultFuture) stream)
                        .getCoordinator()
                        .getAllStreamSessions()
                        .forEach(this::addSession);
            }
        }
        removeEndedSessions();
    }

    @Override
    public void onRegister(StreamResultFuture stream) {
        stream.addEventListener(new StreamEventHandler() {
            @Override
            public void handleStreamEvent(StreamEvent event) {
                if (event instanceof StreamEvent.SessionPreparedEvent prepared) {
                    // A session has all of its tasks at its first such event, and has handled no file yet.
                    stream.getCoordinator().getAllStreamSessions().stream()
                            .filter(session -> session.peer.equals(prepared.session.peer))
                            .forEach(IncomingStreams.this::addSession);
                }
            }

            @Override
            public void onSuccess(StreamState state) {}

            @Override
            public void onFailure(Throwable cause) {}
        });
    }

    private void addSession(StreamSession session) {
        sessions.add(session);
        listener.accept(session.streamOperation(), Set.copyOf(readTasks(session).keySet()));
    }

    /** Returns false only if each session that began before the call has added all that it will add to the table. */
    boolean isReceiving(TableId tableId) {
        return mayHaveUnknownTask
                || sessions.stream().anyMatch(session -> readTasks(session).containsKey(tableId));
    }

    /** Returns whether the current thread adds SSTables that another replica has streamed. Their notification names no source. */
    boolean isAddingFromReplica(TableId tableId) {
        List<StreamOperation> operations = sessions.stream()
                .filter(session -> readTasks(session).containsKey(tableId))
                .map(StreamSession::streamOperation)
                .toList();
        return !mayHaveUnknownTask
                && !operations.isEmpty()
                && REPLICA_OPERATIONS.containsAll(operations)
                && StackWalker.getInstance()
                        .walk(frames -> frames.anyMatch(
                                frame -> frame.getClassName().equals(CassandraStreamReceiver.class.getName())));
    }

    /** Must be called regularly, because a failed session counts until then. */
    void removeEndedSessions() {
        sessions.removeIf(
                session -> session.state().isFinalState() && readTasks(session).isEmpty());
        // A task that is done has been submitted or aborted. It stays in a failed session either way.
        List<StreamSession> failed = sessions.stream()
                .filter(session -> session.state().isFinalState()
                        && readTasks(session).values().stream().allMatch(IncomingStreams::isDone))
                .toList();
        if ((mayHaveUnknownTask || !failed.isEmpty()) && !isAnyTaskRunning()) {
            mayHaveUnknownTask = false;
            failed.forEach(sessions::remove);
        }
    }

    /** The task sets the field and submits itself under its monitor. */
    private static boolean isDone(StreamReceiveTask task) {
        synchronized (task) {
            return (Boolean) readField(DONE, task);
        }
    }

    /** The executor starts a thread for each task, and does not count it as active at once. */
    private static boolean isAnyTaskRunning() {
        return Thread.getAllStackTraces().entrySet().stream()
                .anyMatch(thread -> thread.getKey().getName().startsWith(StreamReceiveTask.class.getSimpleName())
                        && Arrays.stream(thread.getValue())
                                .noneMatch(frame -> frame.getMethodName().equals("getTask")));
    }

    /** A session removes a task once that has added its rows. */
    @SuppressWarnings("unchecked")
    private static Map<TableId, StreamReceiveTask> readTasks(StreamSession session) {
        return (Map<TableId, StreamReceiveTask>) readField(RECEIVERS, session);
    }

    private static Object readField(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot read " + field, e);
        }
    }

    @Override
    public void close() {
        StreamManager.instance.removeListener(this);
    }
}
