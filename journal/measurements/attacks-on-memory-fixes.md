# Attacks on the fixes of reader memory and cold writes

An independent tester (a model) read the fixes of eviction, loading, checkpoint revisions, backups under cold writes and `import`, and ran these on four shared cores. No run lost a commit or gave a wrong answer.

| Check | Size | Result |
|---|---|---|
| `checks/history` with eviction, seeds 901 to 903 | 84,145 calls, 106 faults | One `FORGOTTEN_WITHIN_LIFETIME` during a change of the shard count, which resembles the known issue and was not traced. 117 snapshots were refused before 33 s. |
| `checks/eviction-operations` from 0.4.0, with inserts only, and with an erasure and a restore before `finalize` | 875,522 compared records | Passed |
| `checks/checkpoint-revisions`: backups, restores, a new standby and its promotion | 8 comparisons of all records, 2 of table sizes | All equal. One of the runs passed as a whole; the others ended at a timeout or an error of the script. |
| Unsorted imports with repeated keys, counters, a small heap and an invalid line | 460,000 lines | Exact |
| `backup --continuous` under cold writes | 20 s | The newest manifest was at most 2.5 s old. |

It found readers-cut-off-replica-refuses-puts, standby-falls-behind-evicting-primary and eviction-deletes-end-snapshots.

Not traced: `export` twice failed with `TIMEOUT` just after all readers of a shard had restarted under writes. `backup` timed out while shard 0 had no reader, though it succeeds without shard 1.
