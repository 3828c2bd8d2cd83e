# A flipped bit in a key ID failed the restore

**Found.** By an independent tester of interfaces. One bit in an encrypted pack of one of three replicas failed the restore and
`verify` with "Install the current key file", and nothing was marked as damaged.

**Cause.** `SegmentCipher` took every unknown key ID for an outdated key file.

**Fix.** The tag does not cover the key ID, so the segment is tried with each known ID. If one authenticates it, the object is
corrupt. A restore also skips a replica whose segment names an unknown key, if the others suffice.

**Alternatives, cost and what remains.** Treating every unknown ID as damage would let a host with an outdated key file mark
intact backups. So a segment that is overwritten with other bytes and starts with 0x01 is skipped, but not marked.

**Test.** `EncryptionTest.changedKeyIdIsCorruption`. `changedByteIsDetected` no longer accepts a key error.

**Still open.** An independent tester of stores zeroed a key ID and its nonce. `verify --read-data` said `encryption_key_error`, and the backup stayed `restorable`.
Such a segment cannot be told from one of a newer key without a list of the repository's keys, which the format lacks. `EncryptionTest.zeroedKeyIdAndNonceAreCorruption` is expected to fail.
