package io.schemafence.acceptance.restoredata;

import io.schemafence.acceptance.SnapshotMode;

@SnapshotMode
class SnapshotTableLayoutIT extends TableLayoutIT {}
