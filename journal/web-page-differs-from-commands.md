# The web page differs from the commands

**Found by** an independent tester of the web page, in a browser.

**Trigger.** The web page, with newer points, incomplete roles, a link to an expired backup or an unreachable store.

**Effect.** It names an older or another backup, or none.

**Cause.** `summary.js` ignores `recovery_window`, `backup.js` ignores `keyspace_coverage`, and `page.js`
substitutes the newest backup and an empty list.

**Fix.** The page asks the API for each backup that it names, as `show` does. It offers a newer point before the backup, warns of
incomplete roles, and on a replacement cluster offers the owner's `latest`. A link opens that backup or point, or says that it
does not exist. During a store outage the page says that it cannot list the backups.

**Cost.** Two more requests with each status that the page reads.

**Test.** `WebPagePointsIT`. No test opens the page of a replacement cluster.
