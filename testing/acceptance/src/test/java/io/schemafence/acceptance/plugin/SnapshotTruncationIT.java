package io.schemafence.acceptance.plugin;

import io.schemafence.acceptance.SnapshotMode;

@SnapshotMode
class SnapshotTruncationIT extends TruncationIT {}
