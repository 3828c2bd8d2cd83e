package io.schemafence.repository.verify;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import io.schemafence.protocol.id.HostId;
import java.util.Optional;

/**
 * What to verify besides the manifests and the presence and length of every object.
 *
 * @param readData whether to read file data and check its SHA-256
 * @param samplePercent the share of the packs to read, chosen anew at random for each run
 * @param node the only node to verify, or empty for all
 */
public record VerifyOptions(boolean readData, double samplePercent, Optional<HostId> node) {
    public VerifyOptions {
        checkInput(
                samplePercent > 0 && samplePercent <= 100,
                "the sample must be above 0 and at most 100 percent, but is %s",
                samplePercent);
    }

    /** Returns whether a run that finds no damage proves the backup intact. */
    public boolean readsEverything() {
        return readData && samplePercent == 100 && node.isEmpty();
    }
}
