# replay-conditional-false-conflict

**Open.** Found by an independent tester (a model) of replay, as a gap in [core-false-conflict-after-abort](bug-core-false-conflict-after-abort.md). Beside many transactions that
write a key and abort, `commitConditionally` with a `MaxAttemptCount` fails with `CONFLICT` on that key, which no commit has written: 147 of 6,878 calls. The call has no effect. Version 0.2.0 has it too.

**Cause.** After six refusals by the sequencer's filter, the gateway returns the filter's conflict, and the client takes it for final. Only a function's last attempt is verified.

**Not attempted yet.** The gateway could let replay decide its last record. Marking the call as a last attempt would be wrong: a real conflict would then lack the failed preconditions.

**No test yet.** Four simulator scenarios did not show it: 600 aborting writers, 0.1 to 2 ms apart, beside 30 conditional commits, once with comparisons delayed by 30 ms.
On real processes it takes 32 threads of such writers and 8 of conditional commits.
