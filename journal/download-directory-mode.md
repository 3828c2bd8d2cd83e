# Every user could read a download

Found by an independent tester of the interfaces. Under umask 022, `download` made rows and password hashes
world-readable.

Cause: its directories were created without a mode.

Fix: a new output directory and each node's directory get the repository's mode, 0770 less the umask. Another user's
`nodetool import` now needs access to be granted. In an output directory that exists, `schema.cql` follows the umask.

Test: `BackupDownloaderTest.createsOutputDirectoryWithoutAccessForOtherUsers`.
