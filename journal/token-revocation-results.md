# A token stayed valid after `token revoke`

Found by an independent tester of the clients. Without `client.managers`, the command reported a revocation on every
manager. After `token create` as root, a manager could revoke no token.

Cause: the command looped over an empty list, and `tokens.lock` belonged to its creator.

Fix: without the list, the command edits the local file and exits 1 with `revocation_incomplete`. The lock file gets the
owner of `tokens`. A third fault: after revoking one's own token while a manager was down, a repeat exited 1, because
the first manager answered 401. That stays open. We counted a 401 as a confirmation once another manager had named the token as the caller's.
An independent tester of that change created one name with different secrets on two managers: the command reported a revocation on both, and the second still
accepted its token. A 401 says nothing about a name, so the change was undone.

Test: `ApiServerTest.refusalOfTheCallersTokenConfirmsNoRevocation`,
`MainTest.revocationWithoutManagerUrlsIsIncomplete` and `TokenFileTest.givesLockFileTheOwnerOfTokensFile`.
`ApiServerTest.tokenOfTheSameNameWithAnotherSecretIsNotReportedAsRevoked` is that tester's case. `repeatedRevocationOfTheCallersTokenSucceeds` is expected
to fail: a manager would have to keep the hashes of revoked tokens.
