# coverage-depends-on-schedule

**Found by** an independent reviewer (a model) for `restore_restarts_total`, and by a developer (a model) for `replay_memory_full_total`. **Fixed.**

**Symptom.** `RandomRunTest` requires that some of its 300 seeds reach each rare path. Only 1 to 4 of them restarted a restore, so that path had left the list.
3 and 5 of two sets of 400 seeds reached the verdict `MEMORY_FULL`, so about one change of the schedule in twenty would have failed CI. Each other listed path was reached by at least 16 of 400.

**Cause.** A restoring reader holds the log for 10 s without progress, and random faults last at most 2.5 s. Gateways refuse most records before replay can.

**Fix.** Two faults follow a run's last healing, so they change no earlier event of any seed.

| Fault | Seeds | Seeds of the 300 that reach the path |
|---|---|---|
| A reader restarts, and its reads of files are held until a trim has passed their anchor | Every 10th, if the shard has a second reader | 12 |
| The readers restart without memory for counters, and a client creates counters | Every 21st | 15 |

**Cost.** About 10% more CPU time per seed.

**Test.** `RandomRunTest.keepsEveryPropertyAndReachesRarePaths`.
