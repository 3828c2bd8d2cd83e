# A token stayed valid after `token revoke`

Found by an independent tester of the clients. Without `client.managers`, the command reported a revocation on every
manager. After `token create` as root, a manager could revoke no token.

Cause: the command looped over an empty list, and `tokens.lock` belonged to its creator.

Fix: without the list, the command edits the local file and exits 1 with `revocation_incomplete`. The lock file gets the
owner of `tokens`. A third fault: after revoking one's own token while a manager was down, a repeat exited 1, because
the first manager answered 401. The response now says whether the token is the caller's, and a 401 then counts as a
confirmation. Once no manager accepts the token, nothing can tell its name, and the message says to use another.

Test: `ApiServerTest.repeatedRevocationOfOwnTokenSucceedsButRefusalConfirmsNoOtherToken`,
`MainTest.revocationWithoutManagerUrlsIsIncomplete` and `TokenFileTest.givesLockFileTheOwnerOfTokensFile`.
