# Excluded rows were downloaded or saved

Found by an independent tester of the operator's tools. `download --exclude` wrote the views of the excluded table, and ignored a glob with
the wrong case. `backup` ignored `Shop.CreditCards` for `shop."CreditCards"`, and two globs separated by a space.

Cause: the download matched a view by its own name and did not check exclude globs. The check converted only the glob to lower case, and refused only outer white space.

Fix: the download omits the views of excluded tables and shares the check, which ignores the case of both sides. Any white space is refused. There is no cost.

Tests: the download tests of `TableSelectionIT`, and `TableSelectionTest`.
