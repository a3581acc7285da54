# typescript-ignores-unknown-fields

**Found by** an independent tester (a model), by reading.

**Symptom.** With a misspelled `fingerprint`, another payment passed as a duplicate. An expiry could have unknown fields, or both kinds.

**Cause.** These two objects skipped `checkOptions`.

**Fix.** Both are checked, and an expiry that is no object is refused instead of making the record permanent.

**Cost.** None.

**Tests.** "refuses unknown options" in `misuse.test.mjs`.
