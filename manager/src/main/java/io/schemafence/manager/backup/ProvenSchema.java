package io.schemafence.manager.backup;

import io.schemafence.protocol.format.BarrierProof;

/** A metadata that was captured at or after a barrier, and so holds every schema change acknowledged before it. */
record ProvenSchema(BarrierProof barrier, CapturedMetadata metadata) {
    ProvenSchema {
        if (barrier.getEpoch() < 1) {
            throw new IllegalArgumentException("the cluster has no metadata log; run `nodetool cms initialize`");
        }
        if (metadata.schema().getEpoch() < barrier.getEpoch()) {
            throw new IllegalArgumentException(
                    "schema epoch " + metadata.schema().getEpoch() + " precedes barrier epoch " + barrier.getEpoch());
        }
    }
}
