# A late point expired with its series

**Found by** a review of the code, and reproduced by an independent tester of repositories with two managers and a delaying proxy.

**Cause.** One manager listed a closed series, found no point and expired it, while the other's first entry was in flight.
Nothing ordered the two, because a point has no catalog record.

**Fix.** Both first create `backups/SERIES_ID/usage` conditionally, as `USED` or as `EMPTY`, and the loser gives up. A series that
is `USED` and never gets its point expires with the window. Dropping the early expiry was rejected: while points fail, each
series would pin another hour of log. A second listing only narrows the race.

**Cost.** One read for each point, and one write for each series. Managers of 0.2.0 ignore the object, so the race lasts until all are upgraded.

**Tests.** `PointControlTest.seriesWhoseFirstEntryIsStillInFlightDoesNotExpireAsEmpty` and `seriesThatWasJudgedEmptyGetsNoPoint`.
