# A throttled cleanup aborts (open)

**Found by** a review of the dependencies and the store.

**Trigger.** S3 throttles a large cleanup.

**Effect.** It aborts.

**Cause,** from reading the code. `Sweep` does not slow down, so `S3Retries` runs out of attempts. Against a mock it stopped after
73,000 of 720,000 keys; that run depends on the machine's speed.

**Not fixed,** and no fix was tried. Workaround: run it again.

**Test.** None yet.
