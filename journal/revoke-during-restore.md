# A `REVOKE` during a restore was undone

Found by an independent tester of restores. A `REVOKE` on a table that a restore had created and was still filling wrote
nothing, and the role had access afterwards.

Cause: saved grants were written after the import, and Cassandra ignores the `REVOKE` of a permission that is absent.

Fix: `RestoreGrants.writeFirstGrants` writes them before the schema is created, with a timestamp that the catalog records.
Writing them just after the creation was rejected, because it only shortens the interval. The restore retracts the grants on
whatever it did not create.

That first fix gave up after 10 s if `system_auth` had no quorum, and wrote the grants after the import. A `REVOKE` between the return of
`system_auth` and that write was undone, and if the restore failed before it, a second one did not write the keyspace's grants.
An earlier retry would only shorten the interval, and the ignored `REVOKE` leaves nothing that a later write could read. Omitting the
grants would let a restart of one node cost them. So the restore now waits for `system_auth` before it creates anything, as `--replace` did already.

Cost: roles can use a table while it is being filled. With authorization, a restore that has saved grants to write needs a quorum of `system_auth`,
which has one replica by default. It fails after 15 minutes without one.

Test: `GrantLifecycleIT.revocationDuringTheImportHolds` and `revocationHoldsAlthoughSystemAuthHadNoQuorumAtTheCreation`.
