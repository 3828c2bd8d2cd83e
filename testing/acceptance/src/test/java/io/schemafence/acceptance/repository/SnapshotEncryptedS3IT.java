package io.schemafence.acceptance.repository;

import io.schemafence.acceptance.SnapshotMode;

@SnapshotMode
class SnapshotEncryptedS3IT extends EncryptedS3IT {}
