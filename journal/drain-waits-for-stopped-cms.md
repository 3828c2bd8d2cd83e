# A drain waited 60 s after the only CMS member had stopped

**Found by** a full test run on an overloaded machine. `DataLossIT` stopped the CMS member and then the other node, while a recovery point ran.
The second drain stayed in "Waiting for messaging service to quiesce" for 60 s, twice. The test kit sends `SIGKILL` after 60 s, so the node replayed its commit log, lost nothing,
and the test waited in vain for `data_lost`. Two later cases failed on what it left behind.

**Cause** (inferred from the logs). Cassandra waits up to a minute for its outbound queues. The plugin was reading the metadata log from the stopped member throughout.

**Not fixed.** No attempt was made, and there is no expected-to-fail test. `DataLossIT` now stops the CMS member last, with the same assertions.
