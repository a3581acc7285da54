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

**Second fix.** 8,000 commits/s of 8 KB on one connection, with the same pause, still had 2,524 refusals. The window now counts 8 MiB, with 512 bytes to 64 KiB per commit, so that one large commit holds back few reads.
With a separate limit for the reads, 2 of 12 seeds still failed: as the window reopened, 1,024 waiting reads became another 8 MB of commits. Both now share one window.

**Limit.** A gateway's memory is finite, so its byte limits still refuse the backlog of many such connections, or of commits above 128 KiB. The manual states them.

**Tests.** In `BusyClientScenarioTest`, `refusesNothingAfterShortStallOfSequencer`, `refusesNoLargerCommitAfterShortStallOfSequencer` and their controls.
