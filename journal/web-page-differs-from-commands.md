# The web page differs from the commands (open)

**Found by** an independent tester of the web page, in a browser.

**Trigger.** The web page, with newer points, incomplete roles, a link to an expired backup or an unreachable store.

**Effect.** It names an older or another backup, or none.

**Cause,** from reading the code. `summary.js` ignores `recovery_window`, `backup.js` ignores `keyspace_coverage`, and `page.js`
substitutes the newest backup and an empty list.

**Not fixed,** and no fix was tried. Workaround: use `status`, `show` and `list`.

**Test.** None yet.
