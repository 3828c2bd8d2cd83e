# Some schedules differ from cron (open)

**Found by** an independent tester of the interfaces.

**Trigger.** A schedule with `SUN-THU`, or `0 2 */2 * 0`.

**Effect.** It is rejected, or runs on more days than in cron.

**Cause,** from reading the code. `BackupSchedule.parseCron` inherits both from its library, which joins the two day fields with
OR where cron uses AND. The test covers the range.

**Not fixed,** and no fix was tried. Workaround: list the days; restrict only one day field.

**Test.** [cron_range_from_sunday_is_rejected.py](../cli/src/test/known-issues/cron_range_from_sunday_is_rejected.py), which
`KnownIssuesIT` expects to fail.
