# Three faults of certificates and their alert

| Report | Found by | Symptom | Cause and fix |
|---|---|---|---|
| client-certificates-fail-strict-check | An independent tester (a model) of the clients | Python 3.13's default context refused the cluster. | The certificates had no key identifiers, which RFC 5280 requires. They now have both. An existing authority must be replaced to get one. |
| clock-outside-certificate | The project's own audit | A node whose clock was over a day before the issue accepted no connection. | Certificates are now valid from 1970. A start of validity protects nothing here, because the key does not exist before the issue. A clock beyond the expiry still disconnects the node, as it must. |
| operator-authority-expiry-no-alert | An independent tester (a model) of the operator's tools | No alert preceded the expiry of the authority. | The gauge read only the node's certificate. It now has the earlier of the two times. |

**Cost.** About 60 bytes per certificate.

**Tests.** `CertificateAuthorityTest`, and `CredentialsTest.reportsExpiryOfAuthorityIfItIsEarlier`.
