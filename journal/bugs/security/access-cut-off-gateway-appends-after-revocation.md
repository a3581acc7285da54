# access-cut-off-gateway-appends-after-revocation

**Found by** an independent tester (a model) of the lease of grants.

**How it showed.** A gateway admitted four commits, and was cut off. `access revoke` returned. When its links to the log healed before those to the readers, it appended all four.

**Cause.** The lease was checked when a request arrived, and only a pause dropped the waiting ones.

**Fix.** The gateway closes its clients' connections whenever the lease ends, which is before the command returns. A commit that it had already sent to the log can still apply, and its outcome is unknown.

**Cost.** With TLS, clients reconnect once in each outage of over 4 s.

**Tests.** `SettingsLeaseTest.countsFromRequestAndNotFromLateReply`, `RevocationTest.servesOtherShardUntilNoReaderCanConfirmGrants`.
