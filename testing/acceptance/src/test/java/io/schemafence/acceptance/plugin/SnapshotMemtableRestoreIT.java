package io.schemafence.acceptance.plugin;

import io.schemafence.acceptance.SnapshotMode;

@SnapshotMode
class SnapshotMemtableRestoreIT extends MemtableRestoreIT {}
