package io.schemafence.acceptance.repository;

import io.schemafence.acceptance.SnapshotMode;

@SnapshotMode
class SnapshotCleanupIT extends CleanupIT {}
