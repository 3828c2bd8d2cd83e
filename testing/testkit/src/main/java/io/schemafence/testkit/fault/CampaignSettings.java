package io.schemafence.testkit.fault;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The size of a fault campaign.
 *
 * @param maxFaultDuration a round's faults last for a random time up to this, or until its operation ends
 * @param hasOnlyCrashes whether each round of a {@link FaultCampaign} kills one node, and has no other fault
 */
public record CampaignSettings(
        long seed, int faultCount, Duration maxFaultDuration, int writesPerSecond, boolean hasOnlyCrashes) {
    public CampaignSettings {
        checkArgument(faultCount > 0, "faultCount must be positive: %s", faultCount);
        checkArgument(maxFaultDuration.toMillis() > 0, "maxFaultDuration must be positive: %s", maxFaultDuration);
    }
}
