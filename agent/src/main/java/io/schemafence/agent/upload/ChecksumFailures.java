package io.schemafence.agent.upload;

import io.schemafence.agent.source.Fingerprint;
import io.schemafence.agent.source.SourceEntry;
import io.schemafence.protocol.format.TableFinding;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The SSTables that failed validation since the agent started, so that a large one is not uploaded again by every backup.
 * One failure can be a transient read error, so it takes two equal ones. Thread-safe.
 */
final class ChecksumFailures {
    private final Map<Fingerprint, TableFinding> suspected = new HashMap<>();
    private final Map<Fingerprint, TableFinding> confirmed = new HashMap<>();

    synchronized void recordFailure(SourceEntry entry, TableFinding finding) {
        if (finding.equals(suspected.put(entry.computeFingerprint(), finding))) {
            confirmed.put(entry.computeFingerprint(), finding);
        }
    }

    synchronized Optional<TableFinding> findConfirmedFailure(SourceEntry entry) {
        return confirmed.isEmpty() ? Optional.empty() : Optional.ofNullable(confirmed.get(entry.computeFingerprint()));
    }
}
