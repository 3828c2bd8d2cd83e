# Backups reused objects in an archive tier

**Found by** a review of the documented limits. Reproduced with a scripted S3 server only; Amazon S3 was not available.

**Cause.** A listing shows the class `INTELLIGENT_TIERING` but not the tier, so an archived object counted as present.

**Fix.** S3 archives an object no sooner than 90 days after its last access. An object of that class that is older than 60 days is
reused, and passes `verify` or a repair, only after a read of one byte. A process remembers the read for up to 60 days. An unreadable object is
uploaded again and recorded as damage, like one in `GLACIER`.

Refusing the setting would not cover stored objects or lifecycle rules. Never reusing old objects would make the manager
read all of them, since it checks each object that an agent could not reuse.

**Cost.** One request for each old object in each `verify`, and in the first backup after an agent's start. The read returns the
object to the frequent tier, so the class saves less.

**Test.** `S3FailureTest.oldIntelligentTieringObjectIsAvailableOnlyAfterASuccessfulRead`.
