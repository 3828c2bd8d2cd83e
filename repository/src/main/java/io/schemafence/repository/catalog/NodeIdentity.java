package io.schemafence.repository.catalog;

import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link ClusterIdentity}: its disk, where the disk was attached, and how far its history had advanced.
 *
 * @param fingerprint a random value from the node's data directory, which a disk image copies
 * @param address the broadcast address; null in a format 1 record
 * @param machineId a hash of values that a copy of the disk lacks; null if the plugin reported none
 * @param diskMark the newest mark of the disk's history; null if the plugin reported none
 * @param endedRunId the plugin run that was recorded before the run of {@code diskMark}, and so must have ended
 */
public record NodeIdentity(
        String fingerprint,
        @Nullable String address,
        @Nullable String machineId,
        @Nullable Mark diskMark,
        @Nullable Long endedRunId) {
    /** A position in a disk's history: a random ID for each run of the plugin, and a counter that it advances every second. */
    public record Mark(long runId, long counter) {}

    /** Returns the identity of a node of which only the fingerprint is known. */
    public static NodeIdentity ofFingerprint(String fingerprint) {
        return new NodeIdentity(fingerprint, null, null, null, null);
    }

    /** Returns whether {@code other} has this node's fingerprint, and its address and machine ID where they are known. */
    public boolean hasSameLocation(NodeIdentity other) {
        return fingerprint.equals(other.fingerprint)
                && (address == null || address.equals(other.address))
                && (machineId == null || machineId.equals(other.machineId));
    }

    NodeIdentity updateFrom(NodeIdentity newer) {
        if (diskMark == null || newer.diskMark == null || !hasSameLocation(newer)) {
            return newer;
        }
        if (diskMark.runId() != newer.diskMark.runId()) {
            return new NodeIdentity(fingerprint, newer.address, newer.machineId, newer.diskMark, diskMark.runId());
        }
        return newer.diskMark.counter() > diskMark.counter()
                ? new NodeIdentity(fingerprint, newer.address, newer.machineId, newer.diskMark, endedRunId)
                : this;
    }
}
