# Another cluster could discard unlisted backups

**Found by** a review of the code, and reproduced by an independent tester of repositories: after another cluster's
`repository repair --discard-unlisted`, the owner's cleanup deleted a confirmed backup's objects.

**Cause.** The event is reserved for the owner, but the repair's catalog had no cluster to compare, and wrote as the owner.

**Fix.** That catalog writes as an unrelated cluster. The command asks a manager to discard, through `POST /repository/discard-unlisted`.

**Cost.** `--discard-unlisted` needs a manager and an administrator token, as the `cleanup --full` after it always did.

**Tests.** `OwnershipIT`, and an assertion in `RepositoryRepairTest`.
