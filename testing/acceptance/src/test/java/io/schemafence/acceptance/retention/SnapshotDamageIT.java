package io.schemafence.acceptance.retention;

import io.schemafence.acceptance.SnapshotMode;

@SnapshotMode
class SnapshotDamageIT extends DamageIT {}
