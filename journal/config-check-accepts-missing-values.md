# `config check` accepts missing values (open)

**Found by** an independent tester of clients and connectors.

**Trigger.** `exclude:` without a value; a missing `ca_file`.

**Effect.** `config check` passes.

**Cause,** from reading the code. `ConfigParser.listElements` takes a null value as an empty list, and the check does not open
`ca_file`.

**Not fixed,** and no fix was tried. Workaround: check generated files.

**Test.** [config_check_accepts_missing_values.py](../cli/src/test/known-issues/config_check_accepts_missing_values.py), which
`KnownIssuesIT` expects to fail.
