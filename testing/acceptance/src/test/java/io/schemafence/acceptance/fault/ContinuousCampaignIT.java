package io.schemafence.acceptance.fault;

import io.schemafence.acceptance.AcceptanceFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The campaign of {@link FaultCampaignIT}, with the same system properties, and continuous backup on. */
class ContinuousCampaignIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void keepsEveryPromiseUnderFaults() throws IOException {
        FaultCampaignIT.checkCampaign(FIXTURE, FaultCampaignIT.Mode.CONTINUOUS);
    }
}
