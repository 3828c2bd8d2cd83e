# `status` has no problem while every backup fails on a full store

**Not fixed.** No fix was attempted.

**Found by** an independent tester of the operator's tools, in 2 of 2 runs, with `continuous.enabled: false` and MinIO on a volume with 30 MiB free. In 4 minutes, 12 consecutive backups
failed with "The store is full". `status` exited 0 throughout, and `schemafence_problems` had no series; only the count of failed backups and the age rose.
By the code, `backup_overdue` comes 30 minutes into the slot. With continuous backup the report is late, not absent: in one run, `status` had no problem for about 70 s and two failed backups.

**Cause.** A [full MinIO](full-minio-volume.md) passes the conditional probe of `status`. `FreeSpaceCheck` reads only the messages of `task_failing`, and `RecentResults` only committed backups.
Nothing reads the reasons of the newest failed backups.

**Suggested fix.** In `StatusProblems.checkBackups`, report `repository_unusable` while the newest ended backups have failed with a reason that `FreeSpaceCheck` would recognize.

**Test.** `StatusProblemsTest.fullStoreIsReportedWhileOnlyBackupsFail` is expected to fail.
