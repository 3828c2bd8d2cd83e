# A cast after CONTAINS in a view's filter made backups incomplete

Found by an independent tester of the fixes of 0.3.0. With `c CONTAINS (int) 3`, every backup was `incomplete` with `definition_rejected`.

**Cause.** `FilterConverter` replaces a cast or a user function with its value, for which it needs the operand's type. It knew that type only for
operators that compare whole columns.

**Fix.** `CONTAINS` and `CONTAINS KEY` use the type of the collection's values or keys. There is no cost.

**Test.** Three cases of `AlteredSchemaIT.viewFiltersSelectTheSameRows`. Without the fix, the backup was `incomplete`.
