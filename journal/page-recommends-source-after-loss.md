# The web page recommended a source from after a loss of data

**Found by** an independent tester of retention. After a sole replica had lost its SSTables, the page led with `schemafence restore ID`
for the newest point, which restored 0 of 1,000 rows. `data_lost` was at the bottom of the summary.

**Cause.** The page names the newest sources by ID, and only `latest` and `latest-point` are refused after a loss.

**Fix.** While `status` has `data_lost`, the page leads with that problem, whose remedy names the last source from before the loss, and shows no other source.

**Cost and limits.** Until the `release`, the page shows no command for the intact keyspaces. It knows only what `status` knows: a loss that no backup
has recorded needs a reachable node that has checked its disk. A restore by ID has no warning of its own.

**Test.** `WebPageIT.recommendsOnlyTheSourceFromBeforeALossOfData`.
