# Recovering without a member that does not return

The recovery after a clean stop that this entry describes [was removed](../bugs/storage/clean-stop-volume-snapshot.md).

## Problem

A recovery quorum was f+1 incarnations that had never restarted, or all members. After a stop of the whole cluster, one dead
host therefore kept two intact replicas down. The documented remedy was to start a node with the dead one's id and an empty disk.

The rule has a reason. With members A, B and C, an entry can be on A and C alone. If A's disk is an old copy, A and B
together prove nothing, and C may only be unreachable.

## What a clean stop can prove

A record "incarnation I stopped here", written after I's last write, shows that the disk holds all that I acknowledged or voted.
The first idea was to stop there, since any copy that contains the record also contains the rest. It is wrong, because it
forgets I's successors:

1. A, B and C stop cleanly. An operator copies A's disk, which is the most likely moment to do so.
2. A and B start, decide the next epoch without C, and commit.
3. A is rolled back to the copy. A and C start, and B is unreachable.

A and C are now in exactly the state in which A and B were in step 2, so no protocol can recover in step 2 and refuse in
step 3. That is one rolled-back disk, which the failure model allowed. An unaided recovery must give something up, and the
work was to make that as little as possible.

| Option | What it assumes |
|---|---|
| Any f+1 members, as in Raft | No disk is ever old, and none ignores `fsync`. |
| The node seals its epoch when it stops | No copy from a clean stop is restored. It also starts an epoch change at every restart, and misses a layout that is decided but not yet delivered. |
| A stop record that the next start deletes | The same assumption. A copy that was made file by file during the stop also passes, with an old log. |
| **The same, with a hash of each file's `ctime`** | Chosen. No *volume snapshot* from a clean stop is restored. No program can set a `ctime`, so `cp -a`, `rsync`, `tar` and a truncation all invalidate the record. |
| A hardware counter | Nothing, but virtual machines rarely have one. |

A node announces its proof only 10 s after its start. Members that merely start at different times thus recover with all of
them, as before, under no assumption and without copying a stripe to a spare. In step 3 it also gives B time to answer.

The record belongs to the node, not to a role. `StopRecorder` wraps the `Disk`: it holds tasks back until the record is
deleted, and at a stop it drops new ones and drains the queues. So no role knows about stops, and no stored format changed.
The proof passes through further clean stops, and a crash ends it. A `ctime` that changes for another reason, as by a
recursive `chown`, costs only the operator's command.

## The operator's command

`declare-lost` does what the faked node did: for one epoch the member counts as an empty disk. That needs no new argument
for safety, and holds even if the node is only partitioned. What it assumes follows: the node uses up one of the f failed disks.
The declaration lives in the memory of the layout servers and the command repeats it, so it cannot outlive its epoch.

**Wrong guess.** An empty layout server runs a `LayoutQuery`, which refuses if more than f disks lack the start record. A
declared one runs nothing, so the first version made the others repeat their queries. SPIN refuted that in 3 s: a second
server is emptied afterwards, passes its query with the declared server that is still alive, and then completes a quorum
without it. Now every `Promise` and `Accepted` says whether its disk has the start record, and the proposer counts as the seal
does. That also replaced a flag with which a server withdrew its clean stop after finding its file damaged.

A group that had shrunk to f+1 members needed two more changes. Its one survivor cannot collect f+1 suspicions, so a
declaration counts as a failure. And a kept entry cannot reach f+1 copies, so a declared member needs none.

## Checks

`layout-limit-volume-snapshot` is the execution above, and `layout-limit-lost-and-rollback` breaks the command's assumption. Both
must fail. `LostHostScenarioTest` runs the same execution with a copied directory, where the cluster must wait.
