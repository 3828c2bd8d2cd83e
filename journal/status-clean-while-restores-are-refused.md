# `status` is clean while every restore is refused

**Found by** an independent tester of the operator's tools.

**Trigger.** The agents are upgraded, but nodes that load the plugin with `-javaagent` have not restarted.

**Effect.** Restores are refused for the plugin's protocol version, and `status` exits 0.

**Cause.** Only a restore's checks compared the versions, and `status` shows only the agent's.

**Fix.** `status` applies the same comparison, and reports `version_mismatch`.

**Cost.** `status` exits 1 until a rolling upgrade is complete.

**Test.** `StatusProblemsTest.outdatedPluginIsReportedAlthoughItsAgentIsUpgraded`, `ManagerTest.statusReportsAgentsWithoutTheRestoreProtocolVersion`.
