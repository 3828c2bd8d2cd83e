# `RecoveryIT` sometimes forgot the wrong retention policy

**Found by** a full test run on a loaded machine. `adoptionBeforeTheRestoreExpiresAndHidesNothing` expired nothing at its end.

**Cause.** The test, not the product. It adopts three times, so `status` lists the inherited policies of both managers, sorted by address. The test forgot the last one.
Its two clusters start concurrently, and the former owner's was last only if that cluster had reserved the higher subnet. The kept catalog showed the removal of the other.
Our first guess was a manager with an unpublished policy.

**Fix.** The test selects the former owner's policy by name. Its assertions are unchanged. **Cost.** None.
