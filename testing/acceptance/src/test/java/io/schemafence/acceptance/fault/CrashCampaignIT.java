package io.schemafence.acceptance.fault;

import io.schemafence.acceptance.AcceptanceFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills one node at a time, with Cassandra's default commit log mode and hints, and checks backups and recovery points. */
class CrashCampaignIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void keepsEveryPromiseUnderFaults() throws IOException {
        FaultCampaignIT.checkCampaign(FIXTURE, FaultCampaignIT.Mode.CRASHES);
    }
}
