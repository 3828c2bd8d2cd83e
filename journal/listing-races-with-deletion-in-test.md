# `BucketPolicyIT` failed when an object was deleted during its listing

**Found by** a full test run. `mc stat --recursive` ended with "Object does not exist".

**Cause.** The test. The client lists first and then reads each object's metadata, while the running manager deletes objects, probably a heartbeat.

**Fix.** The test repeats the listing after that one error. Its assertions are unchanged. **Cost.** None.
