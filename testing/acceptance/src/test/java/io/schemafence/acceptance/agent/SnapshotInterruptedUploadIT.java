package io.schemafence.acceptance.agent;

import io.schemafence.acceptance.SnapshotMode;

@SnapshotMode
class SnapshotInterruptedUploadIT extends InterruptedUploadIT {}
