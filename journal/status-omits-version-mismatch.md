# `status` was clean while every restore was refused

Found by an independent tester of the operator's tools. With `-javaagent`, upgraded agents and nodes that had not restarted, `status` exited 0.

Cause: only a restore compared the restore protocol versions.

Fix: `status` reports `version_mismatch`. Cost: it exits 1 until a rolling upgrade has ended.

Test: `ManagerTest.statusReportsAgentsWithoutTheRestoreProtocolVersion`.
