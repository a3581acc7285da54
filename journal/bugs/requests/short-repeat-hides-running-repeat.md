# short-repeat-hides-running-repeat

**Found by** reading the code. A test then confirmed it in Java and in Python.

**Symptom.** A payment applied and ended as unknown. One repeat with a long timeout kept running, while another with a short timeout failed.
A third repeat, one key lifetime after the second, applied the payment again, although the first was still running.

**Cause.** A commit had one time for each client, which was either its last report or the deadline of a running repeat. Each repeat overwrote it.

**Fix.** A commit has one entry for each caller without an answer, and a running repeat changes only its own.
In Python, an interrupted repeat now ends its entry too.

**Rejected by reasoning.** Keeping the maximum of the times: a repeat with a long timeout that fails early would turn new requests into duplicates until its deadline.

**Cost.** One map entry for each overlapping call.

**Tests.** `SharedThreadRepeatScenarioTest.remembersCommitDuringLongRepeatAfterShortRepeat` and `test_remembers_commit_during_long_repeat_after_short_repeat`.
