# What the tools may call success

Outside testing found commands that exited with 0 after incomplete work, and a status page that stayed green while
nodes were dead. Each had its own notion of "done" or "healthy".

## One list of problems

The page was green if `available` and `fullyReplicated` held. Neither covers readers, gateways or refused puts.

| Option | Result |
|---|---|
| More conditions in the page's script | Rejected: `status` and the metrics would disagree with it. |
| Add dead nodes to the layout server's `problems` | Rejected from reading `Drain`: it waits until that list is empty, so a dead node could not be drained. |
| Derive the full list from `ClusterStatus` | Chosen. `listAllProblems` serves the page, `status --check` and the gauge. |

The same list had a second use that was wrong. `restart` waited until it was empty, and it includes full readers, whose
remedy is to add shards, which needs `restart`. With a limit of 32 MiB, `local start --shards 2` printed "Still waiting:
... Add shards" until it was stopped. Operations now wait for redundancy only.

Only layout servers export the cluster's gauges. One that is cut off sees everything as down, so the alert rules take
the best view, and `absent` covers the loss of all.

## Export

Records and counters are two internal tables. Two scans have two snapshots, after which no feed position continues both.
A warning about omitted counters would leave the file incomplete. So one scan takes a cursor per table and shard, and the
first reply fixes the snapshot for all. Tables are not declared, so a misspelled name cannot be told from an empty table:
both fail without `--allow-empty`.

## Log verification

Paused in a 600 MB log during a checkpoint, the old command compared 169 entries of 1,915 offsets and printed
`complete`. Narrowing the printed range would be truthful too, but a script that reads only `complete` would pass
after comparing nothing. Storage nodes trim before readers learn of it, so the range starts at their trim offset;
otherwise a run just after `checkpoint` could be incomplete.

## Resizing a local cluster

The first step writes the new counts to the cluster file, so a repeated command saw nothing to change. During a
shrink the file has neither the old nor the new shape. A marker with the target shape now exists from before the first
step until after the last. A command that names another shape replaces it, which is the way out of a refused change.

## Retired authorities

The check lived in the acceptor, so it missed outbound connections, and clients had none. It is now per host, on every
connection whose handshake has completed, and once more at that completion, since a handshake uses the authorities of its start.

A TLS test failed beside this change, and the first guess was a race in it. The cause was the wire version: the fifth
byte of the preamble is the version, and Netty reads 2 or 3 there as an SSLv2 record. The first byte now decides.

## Reader memory

Each reader took 70% of its host minus a heap of 2 GiB. Subtracting a heap per reader would leave eight readers on 32 GiB
with 0.8 GiB each, for heaps that they rarely fill. They divide the unchanged budget instead, 2.5 GiB each (computed, not measured).

## Details that the manual omits

- `local start` completes an interrupted start or change. It returns when a transaction has committed, or full disks refuse it.
- `checkpoint` does not wait for a minority of a stripe that has been silent for 2 s. Such a node trims once it reaches a peer. A node confirms both the trim and the deletion of the old files.
- `fullyReplicated` needs every member to hear the sequencer and to hold what was released 3 s ago, and the cluster file's `tolerance` to be that of the log.
- `restart` refuses a reader unless others hold all of its buckets.
- `upgrade adopt` reads the whole log, and leaves directories that have an id unchanged. Each run that adopts a directory prints the same log id.
