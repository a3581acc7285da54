# stall-causes-refusals

**Found in** the project's own records ([sequencer packets](../../decisions/sequencer-packets.md)).

**Symptom.** A pause of the sequencer for 535 ms refused 477,000 transactions, although the backlog of a short stall should be queued.

**Reproduction.** One simulated connection, with the same pause:

| Transactions per second | Refused |
|--:|--:|
| 10,000 | 0 |
| 60,000 | 1,133 |
| 80,000 | 16,261 |
| 80,000, without the pause | 0 |

**Cause.** The suspect was `ConcurrencyLimit`, but it refused nothing. Reads still complete in the stall, so the client's window stays open, nothing waits in the
client, and the commits collect in the gateway. At 26,256 requests in flight, 350 ms into the pause, their number stopped growing and the refusals began. By reading, that is
the connection's share in `AdmissionControl.exceedsByteLimit`. The refusals went on for 200 ms after the backlog had drained.
The second collapse of the real run did not appear; the simulator's CPUs have no limit.

**Fix.** The client's window is also full at 16,384 unanswered commits, so new transactions wait there. A lower limit would stop reads
sooner in an outage of the log. It was not measured on real processes.

**What remains.** The byte limits of a gateway (C32) still refuse the backlog of larger commits, of over three such connections, or of transactions without reads.
That is a stated limit. C31 promises to queue a short stall, and C32 gives the size of that queue: a gateway's memory is finite, so some rate exceeds any size. The refusals have no effect.
8,000 commits/s of 8 KB on one connection, with the same pause, had 2,524. A client's window could count bytes instead, but then one large commit would hold back the reads of its connection, and several connections would still be refused.

**Tests.** `BusyClientScenarioTest.refusesNothingAfterShortStallOfSequencer` and its control `refusesNothingWithoutStall`. `refusesNoLargerCommitAfterShortStallOfSequencer` is expected to fail.
