# One denied read gave a restore without grants

Found by an independent tester of the clients. After one HTTP 403, a restore of an intact backup was `completed` with a
warning and no grant.

Cause: `SavedGrants.readOnce` took every error but an outage for damage.

Fix: the agent reports a refusal by the store that is no damage as `FAILED`, and the manager repeats the call until its
retry timeout, then fails the restore. A lasting denial therefore takes that timeout to be reported. An
unknown encryption key or an internal error can be damage too, so the manager then asks every available agent in turn.
It restores without grants, and warns, only if none can read them.

Test: `SavedGrantReaderTest`, for the agent's part, and `SavedGrantKeyIT`.
