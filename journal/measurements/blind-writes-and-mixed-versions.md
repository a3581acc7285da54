# Blind writes, deferred writes and mixed versions

An independent tester (a model) ran these on bba20973, on three overloaded cores. No run lost a commit or returned a wrong record.

| Check | Size | Result |
|---|---|---|
| `eviction-operations`: upgrade from 0.4.0, erasure, rollback, upgrade, `finalize`, restore | 5,872 commits, 595,724 compared records | Passed |
| The same with two shards, two mixes of versions, a rollback, deleted keys and a named feed | 9,635 commits, 200,907 records, 8 faults, 6 pauses past a checkpoint | Passed. The feed had 4,217 expiries, and omitted none. |
| A paused reader replays writes whose files are deleted, and serves alone | 4 runs, 16 pauses, 11,587 commits, 360,679 records | Passed. No log line shows whether a base was lost, but the readers logged missing files. |
| `checkpoint-revisions` with a pause and restarts of the log and the readers | 3,020 commits, 40,084 records | Passed |
| `blind-writes`, and `standby-regions/evicting_primary.py` | One run of each script | Passed. 1,012 overwrites lacked the `DELETE` of an expiry under 200 ms before them (`feed-omits-expiry-delete`). |
| `history`, seed 1201, with two shards, eviction and named feeds | 15,802 calls, 27 faults | No violation. 12 snapshots were refused before 33 s. |

It found `checks/reproductions/blind-delete-reads-all-values` and `checks/reproductions/blind-put-fails-with-old-snapshot`.

Two further runs ended because a reader exited. The one that kept its logs shows an orderly stop just as the harness's shell ended, which sends `SIGHUP` to a process group with a paused member.

In another run of `checkpoint-revisions`, every put was refused for at least 7 s after a shard's readers had returned, and `table list` then timed out at a ping. One commit got `MEMORY_FULL` with a limit of 5 MiB, which was not traced.

A developer (a model) repeated those steps, and got `OVERLOADED` for a reader's memory for about 4 s after the return. The blind writes of the outage exceed that memory, and each commit has a put into both shards, so this is `data-beyond-memory-collapses`.
After an outage of 55 s, readers of 8 MiB caused 14 refusals, and readers of 256 MiB none. Commits resumed unaided in each run, and the timeout of `table list` did not recur.
