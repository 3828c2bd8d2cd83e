# Points referenced a truncated pack

**Found by** an independent verifier of the listing check, who truncated a pack of the log. The next point was `restorable`, and its restore failed.

**Cause.** The listing that follows a node manifest was only searched for absent keys, and the manager confirmed a loss by reading the first byte.

**Fix.** The agent compares each listed size with the end offset of every reference, for points and backups, and reports the length that it needs.
The manager reads that last byte, and records the object as lost. A segment whose copy is whole is not lost.

**Cost.** One more pass over the node's entries in memory, and no request.

**Test.** `LostObjectIT.pointAfterTheTruncationOfALogPackRestores`.
