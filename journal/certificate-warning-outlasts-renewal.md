# A certificate warning outlasts the renewal (open)

**Found by** an independent tester of the interfaces.

**Trigger.** An agent's certificate is renewed.

**Effect.** `certificate_expiring` stays.

**Cause,** from reading the code. The manager knows the certificate from the handshake of a connection that stays open.

**Not fixed,** and no fix was tried. Workaround: restart the managers.

**Test of the open bug.** [certificate_warning_outlasts_renewal.py](../cli/src/test/known-issues/certificate_warning_outlasts_renewal.py),
which `KnownIssuesIT` expects to fail.
