# `resolveOutcome` failed under overload

Report: resolve-outcome-refused-in-overload, by an independent tester (a model).

**How it showed.** On an overloaded cluster a lookup failed 21 times in a row with an exhausted retry budget, while new commits used up the time in which the log knows the outcome.

**Cause.** A lookup had its caller's priority, and shared the retry budget of new transactions.

**Fix.** A lookup always has `HIGH` priority. Gateways admit it ahead of new commits, and the client repeats it until its deadline.

**Cost.** None: a lookup is one small record.

**Test.** `CommitTest.repeatsLookupAtHighPriorityThroughoutOverload`.
