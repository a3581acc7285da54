# What `fullyReplicated` proves

## Problem

The failure model allows F damaged disks at a time, and a disk counted until `fullyReplicated`. That flag meant only that
every member's *index* listed every entry. Start-up builds the index from index files, so a damaged record counted as held.
The scrubber was meant to close the gap, and had three faults: it read the page cache (161 MB scrubbed without one read of
the device), it began at the first entry after each restart, and nothing waited for it.

On real processes at `8954518`: commit a booking behind 48 MiB of log, then for each replica in turn kill it, flip one
bit, start it and wait for `fullyReplicated`. The flag was true after the first two. After the third, `status` said "No
member of stripe 0 holds the released offset=50".

`scripts/device-damage-check` flips the byte in the loop device's image instead, so that the page cache keeps serving
the intact record. At `8954518` the cluster reports nothing, and after a power loss no reader serves again.

The simulator could not find this, because its loss budget charged a damaged node until the end of the run. That was
written around the weakness instead of the documented promise. It now releases a node that was damaged while stopped
as soon as the cluster is fully replicated.

## Options

| Option | Result |
|---|---|
| Scan all log files at start-up | 15 GB take minutes where the index files take 0.84 s, and after a power loss every node is in that phase. |
| Store the scrubber's position, and verify only what it has not reached | A position says nothing about what happened to the disk while the node was down, which is when operators and tests touch it. |
| Skip the verification if the files' modification times are unchanged | Misses all damage below the file system. |
| **Serve at once, and report "repaired" only after one whole scan without damage** | Chosen. It needs no durable state and no new message. |

The same rule covers damage that a read finds under a running node: errors cluster (Bairavasundaram et al., FAST 2008),
so one bad entry makes the disk unverified. A scan that finds damage is followed by another, which also reads the
repaired copies back. Each scan begins at a random page of the index, like a tour of TigerBeetle's scrubber, so a node
that restarts more often than a scan lasts still reaches every entry without a stored position.

Three details keep the verification off the recovery's path:

- It waits until a layout has sealed the inherited epochs. Damage in an undecided segment ends the incarnation, and a
  scan that found it early would restart a node that the seal needs.
- `/ready` does not wait for it, because a node can also be a gateway behind a load balancer.
- A fixed rate is either too slow for NVMe or most of a small cloud volume. The scrubber sleeps three times as long as each
  read took, so it occupies at most a quarter of the device's time, and less when commits queue there.

The state files had the same weakness in a purer form: only a start read them, so two files could decay over months
and stop the cluster at the next power loss. Memory holds the truth, so each node rewrites its file every minute. Reading
it first would add code and change nothing about the outcome.

## What remains

No flag can cover damage that happened under a running node a moment ago. `storage_verification_age_seconds` gives the
size of that window, and a restart closes it.

## Cost

A local cluster with 230 MB of log per replica at first, on a machine with a load of 33 to 45 on 32 cores, so the figures are
noisy. The builds alternated, and the newer one also had the other changes of version 0.2.0. A run restarts all nodes, then
kills and starts one replica during 10 s of `onsale` at 4,000 visits a second.

| | `8954518` | With verification |
|---|---|---|
| `local start` until it serves, s | 11.2, 8.0, 10.2, 7.9, 8.5, 12.2 | 7.5, 10.8, 10.3, 9.1, 10.9, 16.0 |
| From then until `status --wait` returns, s | 0.9 to 1.4 | 2.6 to 6.0 |
| Cold p99 in the last three runs, ms | 36, 13, 37 | 17, 15, 30 |

Commit latency shows no cost. The time to serve is longer in five of six pairs, by less than the spread of either build;
these runs cannot attribute that.
