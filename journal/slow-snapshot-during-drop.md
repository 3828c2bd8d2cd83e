# A snapshot took 20 s during a repair and a drop (open)

**Found** once, in the [measurements of continuous backup](continuous-measurements.md), without a thread dump. Whether it delayed the drop is unknown.

**Not reproduced.** From the code: `TablePinner.existsAfterRunningTruncation` waits for the table's monitor, which would explain a snapshot that waits for a drop. It holds the monitor
only for one lookup, so that wait does not delay the drop. I did not examine the snapshot's other waits.

**Test.** None.
