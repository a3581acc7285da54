# A test of the clients and the operator's tools in 0.5.0

An independent tester (a model) ran `bba20973` and 0.4.0 as separate processes, on 3 CPUs of a busy machine.

## Bugs

Each has a reproduction, showed at least twice, and passes its control.

| Name | Result |
|---|---|
| `backup-stops-without-reader-of-first-shard` | A continuous backup lacked all 30 commits of the outage |
| `typescript-shared-limiter-refuses-commit` | 2 of 40 correct transactions were refused for good; none with the client of 0.4.0 |
| `operator-restarted-gateway-ignores-quota-and-drop` | 400 of 400 puts passed a full quota or an unfinished drop |
| `export-from-log-returns-expired-records` | The export had a hold that had expired 12 s before |

## Runs without a violation

| Run | Size |
|---|---|
| Half an upgrade, a rollback, a full upgrade and its finalization beyond memory, with the commands of both releases at each stage | 22,433 commits; 15 exports and 3 restores equal the model |
| `checks/bulk-tools/run_imports.py` | 4 imports of 80,000 lines and 17 faults; 5 exports and a restore equal the model |
| `checks/bulk-tools/run_restarts.py` | 4,747 commits, 24 restarts, 2 drains, no overlap |
| `checks/operator-commands/run.py`, seed 77 | 7 procedures, 3,193 commits |
| `checks/eviction-operations`, a resharding and a drop | 2,160 commits, 310,940 checked records |
| `checkpoint` after deletes, overwrites, expiries and a drop beyond memory, with a paused and a killed reader | None of 92 sampled values remained on disk |
| An import and a restore of records that expire meanwhile | 200,000 records each |
| An upgrade with TLS and a limited Python client of 0.4.0, then a restore to before a change of grants | 1 run |

An earlier run of `eviction-operations` ended when its drop exceeded 200 s. It shared its CPUs with another cluster, and single calls took 49 s. Alone, the drop took 70 s.

## The client tests of 0.4.0 against the new servers

| Client | Passed | Failures |
|---|---|---|
| Python 0.4.0 | 101 of 103 | A named feed that the run had not created; the new `already_refused` of a polled key |
| Python 0.5.0 | 99 of 103 | Those two, a denial, and the new `cancelled` |
| TypeScript 0.4.0 | 22 of 23 | The feed |
| TypeScript 0.5.0 | 21 of 23 | The feed and the denial |

With a deadline key, a denial is now a `NotAppliedError` instead of an unknown outcome, which the changelog omits.

## Other observations

- Of 20 TypeScript functions with a missing `await`, 3 committed a part. Two start their work beside a race, which is a known issue. The third sets `Error.stackTraceLimit` to 0, so its promises count as a library's.
- A continuous backup that was moved as the manual says can be verified, but not continued, because the copy lacks `continuous.lock`.
- `table drop` counts a counter at the lowest value twice.
