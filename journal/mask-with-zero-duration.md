# A mask with a zero duration made its table unrestorable

Found by an independent tester of the core. With `MASKED WITH mask_replace(0s)`, backups were `incomplete` with `definition_rejected`.

**Cause.** Cassandra renders a zero duration as an empty string, and `ColumnConverter` stored that as the argument.

**Fix.** A mask's argument of a native type takes the check that a view's filter has: unless its literal parses to the same bytes, it is stored as a
`blob_as_` call. There is no cost. A zero duration inside a collection, tuple or user type had the same cause, and `[0s]` became the empty list.
If the literal of such a value is not exact, `ExactTerms` now renders it from its elements.

**Test.** `AlteredSchemaIT.maskWithAZeroDurationIsRestored` and `masksWithNestedZeroDurationsAreRestored`.
