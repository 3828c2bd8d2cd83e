# An excluded table's rows were saved through its view

Found by an independent tester of the interfaces. A backup that excluded a table held all its rows in the view, and
every recovery point was `incomplete`.

Cause: the plugin and the manager matched a view by its own name only.

Fix: a view is selected only together with its base table. The log omits every view: a view never has a base, so nothing
read those records. There is no cost, because a restore builds a view from its table. Stored backups keep the rows until
they expire.

Test: `CapturedMetadataTest.selectsViewOnlyWithItsBaseTable`, for the manager's part.
