# Elastic gateways, and removing stripes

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

## Removing stripes

Stripes that were added for an on-sale could only be dropped by a restore into a new cluster. An offset belongs to stripe `offset mod stripeCount` of its segment, and a file's identity includes its stripe index.

| Option | Result |
|---|---|
| A count of active stripes in the layout. Retired groups are still sealed and repaired, until a checkpoint has rewritten their files and the trim has passed their entries. | The first design, not built. It changes the stored layout, and every user of the stripe list must choose between two counts. A backup or feed that holds the log would hold the nodes too. |
| Drain the stripe's members into the other stripes one by one | A node would be in two groups, which seals and acknowledgements exclude. |
| **The layout simply has fewer groups, and index `i` belongs to stripe `i mod stripeCount`** | Chosen. No format changes. |

The chosen design is a replacement of all members of a group at once. Fetches already ask every storage node, former members already keep their copies until the successors have them,
and `drain` and `reload` already refuse to give up a disk before that. The repair of entries even had the modulo. The files needed it in five places, and the planner needed its conditions.

- **Cluster version 5.** A node of version 4 would report itself repaired without the removed stripe's files.
- **All members have the same cluster file.** Otherwise one layout server that starts with an old file would remove a stripe, and the next controller would add it again.
- **All members are repaired,** so the copies start from full redundancy. The model omits this condition and passes, so it is slack.
- **The data fits:** each receiving member has room for the removed log, and for three times that stripe's part of a checkpoint. A full member could neither finish its repair nor give the stripe back.

**Costs.** The kept log and the files are copied at the repair rate, and the cluster is not fully replicated meanwhile. From three stripes to two, one stripe takes all of it, until the next full checkpoint spreads the files.
Only the last stripes can leave, but their nodes become spares, so any node can be drained afterwards.

**Evidence.** `stripe_removal_model.pml` passes with a removal and a return (7.8M states), and its three mutants fail. In `StripeRemovalScenarioTest` the removal is one epoch change that delays no transaction by 100 ms.
60 seeds that change the count under random faults passed at the first attempt; four stay in the suite.
