# A full MinIO volume is not reported, and fails `cleanup` (open)

Found by an independent tester of the fixes of `status`, with one drive on a small file system. A quota and a full directory are reported.

**How it shows.** `status` has only `task_failing`. `cleanup` exits 1 with "The outcome of writing object catalog/reserve/piece-... is unknown".

**Cause,** by reading. The write probe of `status` is a conditional `PUT` of an existing key, whose 412 counts as writable. After its deletions, `cleanup` probes with 16 MiB, and MinIO
resets that connection instead of answering 507.

**Not fixed,** and no fix was tried. Workaround: add space, and set a quota below the volume's size.

**Test.** None yet.
