package io.schemafence.plugin.base;

import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.util.LinkedHashMap;
import java.util.Map;

/** The most recently used versions of the agent's bases. The agent's concurrent calls can name different ones. Thread-safe. */
final class BaseVersions {
    static final int MAX_VERSION_COUNT = 16;

    private final Map<Long, KnownBases> versions = new LinkedHashMap<>(MAX_VERSION_COUNT, 1, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, KnownBases> eldest) {
            return size() > MAX_VERSION_COUNT;
        }
    };

    /**
     * Returns the bases that {@code request} describes, and keeps them under its {@code base_version}.
     *
     * @throws PluginException with {@code ABORTED} if its {@code previous_base_version} is unknown
     */
    synchronized KnownBases registerBases(CutRequest request) {
        long previousVersion = request.getPreviousBaseVersion();
        KnownBases previous = previousVersion == 0 ? KnownBases.EMPTY : versions.get(previousVersion);
        if (previous == null) {
            throw new PluginException(
                    CallStatus.Code.ABORTED, "previous_base_version " + previousVersion + " is not registered");
        }
        KnownBases bases = previous.applyDelta(request);
        if (request.getBaseVersion() != 0) {
            versions.put(request.getBaseVersion(), bases);
        }
        return bases;
    }
}
