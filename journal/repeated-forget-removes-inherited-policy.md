# A repeated `retention forget` removed another policy

Found by an independent tester of the operator's tools. After an adoption the catalog has the policies `NAME` and `NAME@20`.
A second `retention forget NAME` exited 0 and removed `NAME@20`, and four of six backups expired.

Cause: `RetentionService.forgetManager` accepted the name of an inherited policy without its suffix.

Fix: the name must be exact, as `status` prints it. The error lists the names. Accepting the short name if it is unambiguous
was rejected: after the first command it is. Cost: a script that omitted the suffix now gets `not_found`.

Test: `PolicyPublicationTest.repeatedForgetKeepsTheInheritedPolicy`.
