# A token stayed valid after `token revoke`

Found by an independent tester of the clients. Without `client.managers`, the command reported a revocation on every
manager. After `token create` as root, a manager could revoke no token.

Cause: the command looped over an empty list, and `tokens.lock` belonged to its creator.

Fix: without the list, the command edits the local file and exits 1 with `revocation_incomplete`. The lock file gets the
owner of `tokens`. Still open: after revoking one's own token while a manager is down, a repeat with that token names
the manager that has already revoked it. Use another token.

Test: `MainTest.revocationWithoutManagerUrlsIsIncomplete` and `TokenFileTest.givesLockFileTheOwnerOfTokensFile`.
