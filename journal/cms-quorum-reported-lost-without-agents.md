# Stopped agents are reported as a lost CMS quorum (open)

**Found by** an independent tester of the interfaces.

**Trigger.** All agents are down.

**Effect.** The metrics report a lost CMS quorum.

**Cause,** from reading the code. The metric does not distinguish an unknown state from a lost quorum.

**Not fixed,** and no fix was tried. Workaround: check the agents first.

**Test.** [cms_quorum_reported_lost_without_agents.py](../cli/src/test/known-issues/cms_quorum_reported_lost_without_agents.py),
which `KnownIssuesIT` expects to fail.
