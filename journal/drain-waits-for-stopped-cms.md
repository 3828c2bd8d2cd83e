# A drain waited 60 s after the only CMS member had stopped

**Found by** a full test run on an overloaded machine. `DataLossIT` stopped the CMS member and then the other node, while a recovery point ran.
The second drain stayed in "Waiting for messaging service to quiesce" for 60 s, twice. The test kit sends `SIGKILL` after 60 s, so the node replayed its commit log, lost nothing,
and the test waited in vain for `data_lost`. A service manager with a short stop timeout would turn such a drain into a crash too.

**Wrong guess.** That Cassandra waited for its outbound queues. It empties those when a connection fails. The first reaction was to stop the CMS member last in the test,
which a reviewer rejected as a change of its workload.

**Cause.** `RequestCallbacks.shutdownGracefully` waits until no request awaits a response. The manager repeats a failed barrier read, and each repetition registered
a request with a timeout of 10 s before the previous one had expired.

**Fix.** `MajorityEpochRead` refuses once a drain has begun. The plugin's other requests to peers were not changed: none of them was seen to delay a drain.

**Test.** `DrainIT`, which took 86 s and failed without the fix, and takes 30 s with it. `DataLossIT` has its original order of stops again.

**Cost.** A draining node no longer serves a barrier read in the first steps of its drain. The manager asks another node.
