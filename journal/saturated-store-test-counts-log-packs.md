# `SaturatedStoreIT` failed on a hedged log pack

**Found by** two full test runs. `slowNodeIsSavedInOneAttemptWithoutHedgingAPack` saw a log pack hedged, once after 5 s and once after 755 ms.

**Wrong guess.** The first failure was blamed on an overloaded machine.

**Cause.** The test dates from before the cluster tests ran with recovery points, when each pack was the backup's. A point's log packs now cross the same throttled link.
`RunUpload` keeps those small so that they are hedged early.

**Fix.** The test ignores the packs of log runs, and still rejects a hedge of any other pack. The product is unchanged.
