# A recycled log file kept a deleted value after `checkpoint --erase`

**Found by** an independent tester (a model), as an [untraced lead](../../measurements/fixes-of-restores-and-roles.md).

**Symptom.** After `checkpoint` under load, a deleted value was in `*.free` files, and in some named `*.log`.

**Cause.** A busy node renames a trimmed file and overwrites it from its start. The prepared file and the rest of the open one therefore hold trimmed entries. The manual exempted recycled files, but if the load then ends,
those two keep their bytes for good, and no command showed it. `--erase` could also return before a node had deleted its trimmed files.

**Fix.** After its first trim, `--erase` sends each storage node an `ErasureRequest`, also the spares and those of a standby. The node deletes its trimmed `*.free` files, finishes its open and its prepared file, and recycles no file that exists by then.
The second trim deletes them, and the command waits for that. A node that restarts in between begins again, so it is listed in `untrimmedNodes`.

| Rejected option | Objection |
|---|---|
| Fill each recycled file with zeros | Doubles the bytes that a busy log writes. |
| Do this for every `checkpoint` | The deletions [delay commits](../../decisions/storage-fsync.md#deleting-trimmed-files). It also needs space for a new file, and the plain command must succeed on full disks. |
| Overwrite the rest of the open file | A second writer of the file that takes commits |

**Cost.** Only for `--erase`: each node deletes and allocates its log files once, which can delay commits by tens of milliseconds. A node without space for a new file is listed. It needs cluster version 6.

**On real processes,** with a spare and a standby under load, a plain `checkpoint` left the value in 7 recycled `*.log` files and one `*.free` file, and in no record of a live file. After each of 4 successful runs of `--erase`, two of them beside a killed replica, no file had it.

**Tests.** `ErasureTest`, and `CheckpointFilesTest.erasesRecycledLogFiles`. Two tests of `--erase` no longer exempt `*.log` or `*.free` files.
