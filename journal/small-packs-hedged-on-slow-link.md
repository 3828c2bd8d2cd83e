# Packs of the log were hedged on a slow link

Found by `SaturatedStoreIT.slowNodeIsSavedInOneAttemptWithoutHedgingAPack`, once it ran with continuous backup.

**How it showed.** At 2 MiB/s, a pack of the log was sent a second time after 376 ms.

**Cause.** A cut's packs are just under the size of a large write, so that they wait for no other upload. Small writes were hedged after a
multiple of their usual latency, whatever their size and however many shared the link. They fit in the socket buffers, so their progress cannot be observed.

**Fix.** The delay of a small write starts after the time that it would need for its share of a link of 1 MiB/s. It starts again when
another slow small write ends, because the last of many packs would otherwise have the delay of a single one.

**Rejected without a trial.** No hedges for the log: a stalled request would then last 30 s, and the manager leaves a node out after 20 s.

**Cost.** By calculation, a stalled pack of 1 MiB is hedged about 1 s later, and a tiny write 63 ms later for each active write.

**Test.** `HedgingObjectStoreTest.smallWriteIsHedgedOnlyAfterItsTimeOnASlowLink`.

**A second cause.** Two later full test runs saw a log pack hedged all the same, after 5 s and after 755 ms, while large packs took up to 36 s on that link. The delay did not allow for
what large writes had queued. The effect was a second copy of under 1 MiB.

The first failure was blamed on an overloaded machine, and the second on the test. A reviewer rejected that: the test had found this bug before. Deferring a small write's hedge
during any large write was considered and not tried; it would delay the points' hedges throughout each upload of a base.

**Its fix.** A base is slow because it is paced, and pacing happens inside the reads of its content. So the time outside those reads tells the two cases apart. No small write is hedged while
a large one has spent over 0.5 s there. A stalled small write then waits for the large one's end or hedge. `HedgingObjectStoreTest` has both cases.
`SaturatedStoreIT` still checks only the backup's own packs: a log pack that starts within the first 0.5 s of the saturation can still be hedged, so that check would depend on timing.
