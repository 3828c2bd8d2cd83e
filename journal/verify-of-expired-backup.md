# `verify` reported the objects of an expired backup as missing

**Found by** an independent tester of the record check, once: retention expired the backup during a `verify` through another endpoint.

**Cause.** Only the path that records damage checked that the backup was still listed.

**Fix.** `BackupVerifier.checkBackup` checks that too, and gives `not_found`. It costs one read of the catalog after a finding.

**Test.** `ExpiredBackupVerificationTest`.
