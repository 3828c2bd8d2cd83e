# A base that no cut could use was never replaced

Found by independent testers of storage and of the repository. After two backups with different `--include`, the expiry of the newest backup, or a renewal
across a repack, every point omitted a table while `status` counted its base.

A cut offers only the bases whose objects it has pinned. The survey that schedules renewals looked at all bases, and each renewal reused the unpinned packs.

At each configuration from a manager, the agent now discards the entries and bases that the configuration's manifests and sessions do not protect. The task for missing bases
then stores new ones. It waits until no backup has run for 3 s, since nothing pins a backup's own bases before its commit.

Restricting only what a renewal may reuse was not built: the base would stay unusable until its next renewal.

Cost: those files are uploaded again, and points omit a large table until then. After the expiry of the newest backup, that took 13 s for 19 MiB on a busy machine. Test: `PointCutTest.baseThatTheNewestBackupDoesNotPinIsReplacedInTheBackground`.
