# `cancel` did nothing while the directory was unmounted

**Found by** an independent tester who read the fix for [bare mount points](second-repository-on-mount-point.md). In its script, a `--read-only` restore
could be neither shown nor cancelled, and completed. The write block of a `--replace` was still there 20 s after `cancel`.

**Cause.** That fix checked the mount before every route of restores, so the request reached neither the restore in memory nor the
[watchdog](write-block-during-store-outage.md).

**Fix.** Showing a backup or a restore, and cancelling a restore, check the mount only after a refusal, which a bare mount point always causes. Showing a running
read-only restore no longer reads the catalog. As in any outage, the cancellation of a recorded restore fails with `store_error`, removes the block, and must be repeated.

**Test.** `PeerRestoreIT.readOnlyRestoreIsShownAndCancelledWhileTheDirectoryIsUnmounted`.

**Other managers** answered 503 meanwhile, because `RestoreRoutes` asked its peers only after `not_found`. It now asks them after a store error too, unless its cached catalog
has the restore: the peers include the manager itself, so a cancellation that the store refuses would be forwarded without end.
`ApiServerTest.restoreOfAPeerIsShownAndCancelledWhileTheDirectoryIsUnmounted` shows it.
