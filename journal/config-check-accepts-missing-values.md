# `config check` accepted missing values

Found by an independent tester of clients and connectors. It passed `exclude:` without a value, and a missing `ca_file`.

Cause: `ConfigParser.listElements` took null for an empty list, and the check did not open `ca_file`.

Fix: a list without a value is refused like any other key, `schedules:` included, and the check loads `ca_file` as the S3
client does. The cost is that a service with such a file no longer starts: write `[]`, or remove the key.

Test: `ConfigParserTest.reportsLineAndCause` and `ReferencedFilesTest.configCheckLoadsCaFileOfStore`.
