# cut-links-exceed-bound, partition-check-fails

**Open. Found in** the project's own records ([end-to-end failover](end-to-end-failover.md)).

**Symptom.** Three of the 5,000 random sets of `scripts/partition-check` stop commits for over 2 s although a working placement exists,
so the script exits with 1. The records blamed three seeds, but the sets themselves are the trigger. Each was simulated with the seeds 0 to 59:

| Set, by the seed that draws it | One-way cuts | Longest gap |
|---|--:|--:|
| 206 | 18 | 3.1 s |
| 3470 | 9 | 2.3 s |
| 3905 | 12 | 4.1 s |

They exceeded 2 s with 18, 18 and 43 of the 60 seeds.

**Cause.** Every failing run needed at least three epoch changes. For 3905 the records name a move to a sequencer whose links `LinkMonitor` had not
tested yet, and an untested link counts as working. The other two are not traced.

**Fix.** None was tried. The proposal is to await a finished link test before a move; the whole sweep, of several CPU hours, must check it.

**Tests.** `GeneratedPartitionTest.commitsDespiteRandomSet206`, `3470` and `3905`, expected to fail. Each runs its set with up to 40 seeds.
