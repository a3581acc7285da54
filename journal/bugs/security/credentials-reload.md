# A reload of credentials was not retried, and accepted another node's certificate

**Reports.** http-credentials-reload-not-retried and operator-reload-foreign-certificate. Found by independent testers (models) of the HTTP
API and of the operator's tools.

**Symptom.** After `ca.crt` had been unreadable for 4 s during a revocation, a gateway trusted the retired authority until its restart.
A node that was given another node's file adopted it. Its open connections hid that until the next crash, after which nobody could connect.

**Cause.** `Credentials` stored the files' modification times before the reload, whether or not that succeeded, and `chown` changes no modification
time. Only the start compared the identity.

**Fix.** `Credentials` compares the files' contents with those in use, so a failed reload is repeated every second, and a copy that keeps the
time is seen too. A reload validates the certificate as a peer would, and a node's must keep its identity. The gauge
`sealstore_tls_reload_failed` and an alert report a failure; `status` does not.

**Cost.** Two small files are read each second instead of their times.

**Tests.** `CredentialsTest.retriesFailedReload` and `keepsCertificateIfPeersWouldRefuseItsSuccessor`.
