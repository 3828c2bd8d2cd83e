# A backup is `data_only` after the only CMS member crashes (open)

**Found by** an independent tester of the fixes of 0.3.0.

**Trigger.** The only CMS member crashes with an unsynced commit log (seen once).

**Effect.** The next backup is `data_only`.

**Cause,** from reading the code. Unknown. The reason was "The newest entry of the metadata log is missing".

**Not fixed,** and no fix was tried. Workaround: use three CMS members.

**Test.** None yet.
