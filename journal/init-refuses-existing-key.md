# `init --encrypt` refused an existing key

Found by an independent tester of an earlier release, who had put the saved key file in place first, as after a disaster.

Cause: `InitCommand` refused to run if any of its files existed.

Fix: it checks an existing key file before it writes anything, and uses it unchanged. There is no cost.

Test: `MainTest.initUsesExistingEncryptionKeyOnlyIfItIsValid`.
