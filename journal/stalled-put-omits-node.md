# A stalled upload left out a healthy node

**Found by** an independent tester of storage faults. A slow store answered one `PUT` with 503 and stopped reading its body.

**Cause.** The send blocks without reading the response. Its timeout was 286 s, and its hedge came after four times the mean latency plus
up to 30 s for the socket buffers. The manager waits 20 s.

**Fix.** A large write that is in the middle of its body is hedged once no large write has sent a byte for 10 s. A write that has sent everything keeps the
longer delay, since its buffers may be draining. Aborting the write was rejected: on a slow link, that would discard progress.

**Cost.** At most one duplicate pack at a time, on a link that has sent nothing for 10 s.

**Test.** `HedgingObjectStoreTest.slowWriteThatBlocksInItsBodyIsHedgedBeforeTheManagersTimeout`.
