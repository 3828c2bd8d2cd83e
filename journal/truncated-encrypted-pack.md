# Backups reused an encrypted pack with a truncated trailer

**Found by** an independent tester of the operator's tools, who removed the last 100 bytes, or the last byte, of an SSTable's pack in an
encrypted repository. The next backup reused the pack and was `restorable`, `verify` exited 0, and the restore failed. Without encryption it succeeded.

**Cause.** Agents and `verify` compared the listed size with the end offset of each reference, and no reference covers a pack's trailer. With
encryption, the truncation also destroys the tag of the last block of 16 KiB, which can hold referenced bytes.

**Rejected.** The length of an intact pack cannot be derived: entries do not record it, and the trailer's length varies. Requiring the whole block
that holds the last needed byte would reject intact packs, because their last block is short too.

**Fix.** If a reference ends in the last block of an encrypted pack, that block is read. Only a failed read counts as damage. `verify` does this for
every pack. The agent does it after it has written a node manifest, for the packs of its entries; a run records the full lengths of its own.
The manager confirms and records the loss, as for [any truncation](truncated-object-in-points.md), and the files are uploaded again.
The agent remembers the size at which it read a pack. `repository repair` checks metadata, not file data, and is unchanged.

**Failed attempt.** The agent first read only the last listed byte. A truncation within 45 bytes after a block boundary is listed with the same size as
one just before it, so a pack that was truncated twice passed the second check. The read now continues beyond the listed size.

**Cost.** Nothing without encryption, or for a pack with one extent of 16 MiB, which ends at a block boundary. Each other pack costs at most one read of
16 KiB in each `verify`. In the agent it costs one when it is new, after a restart, and after two days without use, and about four bytes of memory.
So the first backup or point after a restart takes longer: an estimated 6 s for 5,000 such packs, at 16 concurrent reads of 20 ms.
The backup that finds the damage is delayed by a retry, 6 s in the tester's case.

**Test.** `TruncatedTrailerTest` combines lengths of data, trailer and truncation around the block boundaries, with and without encryption. Every unreadable
pack is reported, and no intact one. The tester's case restores with both truncations, and the earlier backup becomes `damaged`.
