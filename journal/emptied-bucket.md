# An emptied bucket got a new catalog

**Problem.** All objects of a versioned bucket were deleted, and the services restarted. `status` was clean, and the next backup
started a catalog under the same keys. Removing the delete markers then brought back only noncurrent versions of the old records,
so the old backups were `not_found`.

**Cause.** Only a directory asked the agents whether they had seen a repository there, because only a directory can be unmounted.

**Change.** A manager asks before it creates the descriptor of any repository that has no catalog record.

We first wanted to reuse the directory's test for a repository, which includes the probe object. A manager that keeps running after
the deletion writes the probe again at its next check, so that test would pass for an emptied bucket.

**A new cluster** has no agent that has seen the repository, so after the loss of both the cluster and the objects it still started a catalog. The manager now also sends HEAD
for the descriptor, whose 404 has the header `x-amz-delete-marker` in a versioned bucket. Unlike a listing of versions, that needs no further permission.

**Cost.** A new bucket repository is created only once a seed agent answers.
