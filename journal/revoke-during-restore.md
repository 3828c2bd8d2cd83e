# A `REVOKE` during a restore was undone

Found by an independent tester of restores. A `REVOKE` on a table that a restore had created and was still filling wrote
nothing, and the role had access afterwards.

Cause: saved grants were written after the import, and Cassandra ignores the `REVOKE` of a permission that is absent.

Fix: `RestoreGrants.writeFirstGrants` writes them before the schema is created, with a timestamp that the catalog records.
Writing them just after the creation was rejected, because it only shortens the interval. The restore retracts the grants on
whatever it did not create.

Cost: roles can use a table while it is being filled. If `system_auth` is unavailable, the restore takes 10 s longer.

Still open: in that last case the grants are written after the import, as before. A `REVOKE` between the return of
`system_auth` and that write is undone, and if the restore fails before it, a second one does not write the keyspace's
grants. Waiting for `system_auth` was rejected: it often has one replica, whose outage must not prevent a restore.
An earlier retry would only shorten the interval, and the ignored `REVOKE` leaves nothing that a later write could read.

Test: `GrantLifecycleIT.revocationDuringTheImportHolds`. `revocationHoldsAlthoughSystemAuthHadNoQuorumAtTheCreation` is expected to fail.

Failed attempt: the restore waited for a quorum of `system_auth` before it created anything. An independent tester showed that one dead node of three then blocked a plain restore,
because `system_auth` has one replica by default. A restore must go on without a dead node, so the wait was removed.
