# A change of keys or tokens replaced a symbolic link

Found by an independent tester of the clients. `key add` and `token create` replaced a linked file, so the link's target
never changed.

Cause: the atomic rename was applied to the link.

Fix: both resolve the link first. The target's directory must be writable.

Test: `EncryptionTest.addsKeyToTargetOfSymbolicLink` and `TokenFileTest.updatesTargetOfSymbolicLink`.
