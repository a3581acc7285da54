# Elastic gateways, and a design for removing stripes

## Gateways

An on-sale needs several times the gateways of a normal day. Each one took an edit of the cluster file on every host and a `reload`, which no autoscaler can do safely.

| Option | Result |
|---|---|
| `reload` sends the file to the nodes | Not built. The file is often read-only, its paths differ by host, and two autoscalers would overwrite each other's edits. |
| A gateway registers through its heartbeats | Not built. Layout servers, gateways and clients would each need its address from a message, and a rule for when to forget it. The nodes would no longer agree on one file. |
| **The file lists the gateways of the peak, and marks those that need not run** | Chosen. It needs no message. |

Clients already leave a gateway that stops and return when it starts, and the layout servers already report a silent one with weight 0. What prevented this use were the tools, which
waited for every configured node. A layout server now omits an elastic gateway from its status while it does not hear it, and the tools follow that status.

**Costs.** The largest count and the addresses are fixed in advance. The crash of an elastic gateway is no problem in `status`, so its supervisor must report it.
A new client has no weights yet, and spends 200 ms on each absent gateway that it tries and whose address neither fails to resolve nor refuses.

## Removing stripes (not built)

An offset belongs to stripe `offset mod stripeCount` of its segment, and a layout keeps one list of groups for all segments. So the count can grow, but a group cannot leave while any kept segment names it.

1. The layout gets an `activeStripeCount`, at most the length of the list. With a lower `stripes` in the file, the planner ends the epoch with that count. The sequencer, staging, barriers and pushes use only the active groups.
2. The retired groups are still sealed, repaired and trimmed in each epoch, because they hold released entries. They get no new checkpoint files.
3. `checkpoint` rewrites the files that they hold, and trims the log beyond the last segment with the higher count.
4. Once the trim offset in a decided layout is beyond it, and no kept checkpoint or backup lease names them, the planner drops the groups. Their nodes become spares, and `reload` accepts their removal.

A barrier must not use a retired group that a seal has skipped, so step 2 keeps them in every recovery quorum. The model needs one check for that, and a mutant that drops a group before the trim is decided.
The new field changes the stored layout and its messages, so it needs a new cluster version.
