# add-authority-advice-revives-revoked-key, add-authority-advice-locks-out and add-authority-accepts-missing-trust-file

**Found by** an independent tester (a model) of the operator's tools, in the error that [an earlier fix](renew-with-retired-authority.md) had added. No release had that error.

**Symptom.** With an outdated `ca.crt`, both remedies did harm. "Use the copies that the last `add-authority` wrote" brought back a retired authority, so a revoked key committed again until step 3.
"Delete the former" deleted the current key, and with it the check, so the new `ca.crt` locked out every client. An emptied `credentials` directory passed the check too.

**Cause.** The advice assumed that `authority.pem` was the outdated file, and the check skipped a missing `ca.crt`.

**Fix.** Only the nodes have the `ca.crt` that is in force, so each error and the manual begin with copying theirs. A missing `ca.crt` counts as one without the key's authority.
The error for a truncated `authority.pem` named no remedy, and now has that of a missing one.

**Cost.** None. Offline checks cannot detect files that are all outdated together, or an outdated directory without a key.
That is [add-authority-accepts-outdated-directory](add-authority-accepts-outdated-directory.md).

**Tests.** `requestsTrustFileOfNodeForOutdatedDirectory` and `addsNoAuthorityToEmptiedDirectory` in `CredentialIssuerTest`. The first replaces a test that asserted the harmful remedy.
