# An unobserved rewrite is reported as lost files (open)

**Found by** an independent tester of an earlier release.

**Trigger.** A `cleanup` or incremental repair while no plugin is attached.

**Effect.** A false `files_lost`.

**Cause,** from reading the code. `TableInventory` cannot tell these from a loss. A looser rule would bring back [a hidden
loss](compaction-hides-loss.md).

**Not fixed,** and no fix was tried. Workaround: `nodetool repair --full`.

**Test.** None yet.
