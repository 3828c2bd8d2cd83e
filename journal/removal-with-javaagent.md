# The removal steps left a node unable to start

**Found by** an independent tester of installation. After the documented removal, a node with `-javaagent` exited with "Error opening zip file or JAR manifest missing".

**Cause.** The steps deleted the jar and kept the JVM option. They also omitted `.schemafence-restore` and `schemafence-links`.

**Fix.** The steps in docs/install.md remove the option first, and name those directories. No code can help, because the JVM exits before it loads any.

Later, `schemafence javaagent` [made the option conditional](javaagent.md), so the order no longer matters.

**Test.** `JavaAgentOptionTest.jarThatWouldStopTheJvmAddsNoOption`.
