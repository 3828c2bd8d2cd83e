package io.schemafence.agent.base;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;

/** Describes bases to the plugin by their difference from a version that it has registered. Thread-safe. */
final class BaseRegistry {
    private static final Version NONE = new Version(0, SavedState.EMPTY);

    private final AtomicReference<Version> registered = new AtomicReference<>(NONE);

    private record Version(long id, SavedState state) {}

    /** A call to the plugin. It must have no effect if it fails with {@code ABORTED}. */
    @FunctionalInterface
    interface Call<T, E extends Exception> {
        T sendRequest(CutRequest.Builder request) throws E;
    }

    /** Runs {@code call} with a request whose bases are exactly those of {@code state}, whatever concurrent calls register. */
    <T, E extends Exception> T callWithBases(SavedState state, Call<T, E> call) throws E {
        Version previous = requireNonNull(registered.get());
        try {
            return callWithDelta(previous, state, call);
        } catch (PluginException e) {
            if (e.getCode() != CallStatus.Code.ABORTED) {
                throw e;
            }
            registered.compareAndSet(previous, NONE);
            return callWithDelta(NONE, state, call);
        }
    }

    private <T, E extends Exception> T callWithDelta(Version previous, SavedState state, Call<T, E> call) throws E {
        CutRequest.Builder request = CutRequest.newBuilder().setLogId(state.logId());
        for (TableId tableId : state.listChangedTables(previous.state())) {
            Optional<TableBase> base = state.findBase(tableId);
            if (!base.equals(previous.state().findBase(tableId))) {
                base.ifPresentOrElse(
                        value -> request.addKnownBasesBuilder()
                                .setTableId(tableId.toBytes())
                                .setBase(value),
                        () -> request.addRemovedTableIds(tableId.toBytes()));
            }
        }
        boolean isUnchanged =
                previous.id() != 0 && request.getKnownBasesCount() == 0 && request.getRemovedTableIdsCount() == 0;
        long id = isUnchanged ? previous.id() : ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        T result =
                call.sendRequest(request.setPreviousBaseVersion(previous.id()).setBaseVersion(id));
        registered.compareAndSet(previous, new Version(id, state));
        return result;
    }
}
