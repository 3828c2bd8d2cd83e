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

**Test.** `CatalogIntegrityIT.managerOnABareMountPointCreatesNoRepositoryUntilItIsAdopted`.

## Reads of the mount point

At first only writes were guarded, so `list` was empty and `cleanup` completed. Now the API's routes run the same check before they read. A command that finds
no repository in a directory asks a manager, and fails if it has none. Failing at once would break a `list` just before a new manager's first write.
Guarding the store's reads instead would make every background poll call the agents. The position query of a change stays unguarded, because `repository adopt` starts with it.

**Cost.** `list` of a new directory needs a manager and an agent. **Test.** `DirectoryFaultsIT.listAndCleanupFailOnABareMountPoint`.
