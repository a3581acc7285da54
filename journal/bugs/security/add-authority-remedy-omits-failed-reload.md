# add-authority-remedy-omits-failed-reload

Two independent testers (models) of the operator's tools found it, also as add-authority-blocked-by-expired-node and add-authority-remedy-fails-after-missed-renewal.

**How it showed.** The signing key was lost, and one running node had an expired certificate, or the `ca.crt` of step 3 without the identity of step 2. `add-authority` refused, also after its remedy of copying `ca.crt`. Stopping that node helped.

**Cause.** A node whose new credentials are unusable keeps its earlier authorities. Since [the fix for one outdated node](add-authority-trusts-one-outdated-node.md), one such node causes a refusal. That fix stays, because its bug revived revoked keys.

**Fix.** The message says to stop a node that logs "Keeping the previous credentials".
