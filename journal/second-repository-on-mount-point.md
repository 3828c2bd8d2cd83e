# A manager created a second repository on a bare mount point

**Found by** an independent verifier of the [mount check](unmounted-repository.md). A manager restarted while the directory was unmounted. Its backup was
`restorable`, and gone after the remount.

**Cause.** A manager has no state, so it took the empty directory for a new repository.

**Fix.** The [mark](rollback-without-manager.md) that agents keep now has a hash of the repository's address. Before the first write to a directory without a repository,
`RepositoryCreationGuard` reads the seed agents' marks. It refuses if one names that address, or if no agent answers, as when all hosts boot together.
Nothing distinguishes a directory that was emptied on purpose, so `repository adopt` says that.

Refusing only the first backup was rejected: the descriptor would let that host's agent write there too, and a confirmed pause would vanish.

**Cost.** A new directory repository is created only once a seed agent runs.

**What remains.** A cluster has no evidence until a second or two after its first backup has started, or with agents of 0.2.0.
Only writes are guarded, so `list` still finds no backup there, and `cleanup` has nothing to do.

**Test.** `CatalogIntegrityIT.managerOnABareMountPointCreatesNoRepositoryUntilItIsAdopted`.

**Expected to fail:** `DirectoryFaultsIT.listAndCleanupFailOnABareMountPoint`.
