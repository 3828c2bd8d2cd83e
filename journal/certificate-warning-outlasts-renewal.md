# A certificate warning outlasts the renewal

**Found by** an independent tester of the interfaces.

**Trigger.** An agent's certificate is renewed.

**Effect.** `certificate_expiring` stays.

**Cause.** The manager knows the certificate from the handshake of a connection that stays open.

**Fix.** The agent reports the expiry of the certificate that it has loaded. The handshake counts only for an agent that reports
none. Replacing the connection was rejected: closing a channel can fail a call of a running backup.

**Test.** `AgentStatusIT.certificateWarningEndsOnceTheAgentHasLoadedTheRenewedFile`.
