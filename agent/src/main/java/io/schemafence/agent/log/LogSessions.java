package io.schemafence.agent.log;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.schemafence.agent.reuse.KeySeries;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds the manager's configuration, and tracks the sessions under which the log is being written. Thread-safe. */
final class LogSessions {
    private final Multiset<String> writingIds = HashMultiset.create();
    private @Nullable ConfigureLogRequest configuration;
    private @Nullable SessionKeys currentKeys;

    /** One series for all runs of a session makes their keys one bitmap in a manifest. */
    private record SessionKeys(HostId hostId, SessionId sessionId, KeySeries packs, KeySeries segments) {}

    /** Keeps a session among {@link #listWritingSessions} until it is closed. */
    final class Write implements AutoCloseable {
        private final SessionKeys keys;

        private Write(SessionKeys keys) {
            this.keys = keys;
        }

        SessionId getSessionId() {
            return keys.sessionId();
        }

        String createPackKey() {
            return keys.packs().createKey();
        }

        String createSegmentKey() {
            return keys.segments().createKey();
        }

        /** Throws {@link StoreException} if the session is known to have ended, after which cleanup deletes its objects. */
        void checkOpen() {
            if (!findConfiguration()
                    .orElseThrow()
                    .getOpenSessionIdsList()
                    .contains(keys.sessionId().value())) {
                throw new StoreException(
                        StoreErrorKind.TRANSIENT, "Upload session " + keys.sessionId() + " is no longer open");
            }
        }

        @Override
        public void close() {
            synchronized (LogSessions.this) {
                writingIds.remove(keys.sessionId().value());
            }
        }
    }

    synchronized void setConfiguration(ConfigureLogRequest request) {
        if (request.getSessionId().isEmpty()) {
            currentKeys = null;
        } else {
            HostId hostId = HostId.fromBytes(request.getHostId());
            SessionId sessionId = new SessionId(request.getSessionId());
            if (currentKeys == null
                    || !currentKeys.hostId().equals(hostId)
                    || !currentKeys.sessionId().equals(sessionId)) {
                currentKeys = new SessionKeys(
                        hostId,
                        sessionId,
                        KeySeries.forRuns(hostId, sessionId, PackIndexes.PACK_KIND),
                        KeySeries.forRuns(hostId, sessionId, "segment"));
            }
        }
        configuration = request;
    }

    /** Returns empty until a manager has called. */
    synchronized Optional<ConfigureLogRequest> findConfiguration() {
        return Optional.ofNullable(configuration);
    }

    synchronized boolean hasSession() {
        return currentKeys != null;
    }

    /** Starts a write under the current session, or throws {@link StoreException} if there is none. */
    synchronized Write startWrite() {
        if (currentKeys == null) {
            throw new StoreException(StoreErrorKind.TRANSIENT, "The log has no upload session");
        }
        writingIds.add(currentKeys.sessionId().value());
        return new Write(currentKeys);
    }

    synchronized Set<String> listWritingSessions() {
        return Set.copyOf(writingIds.elementSet());
    }
}
