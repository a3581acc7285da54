# clients-free-key-returns-old-duplicate

**Found by** an independent tester (a model), on real processes, after [a seed](../tests/repeat-oracle-joins-two-requests.md) had shown it.

**Symptom.** A repeat began over one lifetime after a call that was still running, and charged again. Two lifetimes later, a new request returned the first call's result and wrote nothing.

**Cause.** The repeat opened a second history. The first call then ended as unknown, and nothing answered its history.

**Fix.** In Java and Python, a history stays open while a call without a result runs. A call that joins only for that reason is a repeat, with the request's limit. It does not keep the history open itself, or overlapping calls would never free the key. A result answers every history of its key.

My first version only joined the histories. The repeat then sent its record before the first call had ended, without a limit, and still charged twice.

**Cost.** Such a repeat is "forgotten" if it ends before the first call.

**Tests.** `SharedThreadRepeatScenarioTest.joinsRepeatToCallThatOutlastsLifetime` and its mutant; `test_commits_no_repeat_beside_call_that_outlasts_lifetime`.
