# A backup failed on a bare "Bad Request" after a broken connection

**Found by** two runs of `ContinuousBackupIT.runWhoseUploadIsInterruptedIsStoredAgain` on a loaded machine. After the test had closed the agent's connections, S3Proxy answered
the `PUT` of a log pack with 400 `InvalidRequest` and the message "Bad Request". The backup failed, and nothing wrong was stored. We first blamed the load alone.

**Cause.** We took every `InvalidRequest` for permanent. Why the server gave that answer was not established; a truncated body is likely.

**Fix.** That code with that message is retried, like `IncompleteBody`.

**Test.** `S3RangeTest.invalidRequestIsRetriedOnlyIfItNamesNoReason`.

**Cost.** A server that always answers so is reported only after the retries.
