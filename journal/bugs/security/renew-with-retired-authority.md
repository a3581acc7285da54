# renew-with-retired-authority, add-authority-extends-stale-trust and add-authority-extends-stale-directory

**Found by** an independent tester (a model) of the operator's tools. Version 0.2.0 has it too.

**Symptom.** With the offline copy of `authority.pem` from before a replacement, `credentials renew` exited with 0 and overwrote every identity with one that `ca.crt` did not trust.

**Cause.** Nothing compared the signing authority with the trusted ones.

**Fix.** `issue` and `renew` refuse an authority that `ca.crt` lacks.

**The same mistake** was worse in `retire-authorities`. With the earlier copy between the steps of a replacement, it retired the *new* authority, so a leaked certificate stayed valid
although all three steps had succeeded. It now requires the last authority of `ca.crt`. Signing does not, because an operator may have appended another authority's certificate.

**A gap,** which a second tester found: the outdated file can be `ca.crt`. `add-authority` then wrote one without the current authority, and the new error had advised running it.
It now refuses a `ca.crt` that lacks the issuer of any identity. A third tester passed that check with an outdated copy of the whole directory, so `ca.crt` must also hold the authority of `authority.pem`, if that exists.
That check's advice was [wrong too](add-authority-advice.md).

**Cost.** After an interrupted `add-authority`, that command must run again before `retire-authorities`.

**Test.** `CredentialIssuerTest`.
