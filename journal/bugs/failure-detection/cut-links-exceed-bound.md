# cut-links-exceed-bound, partition-check-fails

**Found in** the project's own records ([end-to-end failover](../../decisions/end-to-end-failover.md)).

**Symptom.** Three of the 5,000 random sets of `scripts/partition-check` stop commits for over 2 s although a working placement exists,
so the script exits with 1. The records blamed three seeds, but the sets themselves are the trigger. Each was simulated with the seeds 0 to 59:

| Set, by the seed that draws it | One-way cuts | Longest gap |
|---|--:|--:|
| 206 | 18 | 3.1 s |
| 3470 | 9 | 2.3 s |
| 3905 | 12 | 4.1 s |

They exceeded 2 s with 18, 18 and 43 of the 60 seeds.

**Cause.** The traces showed that decisions used incomplete knowledge of the links, in three ways:

- Each layout server asked for the links of the nodes that it heard. A node's report replaced its previous one, so a test that omitted a cut link made it work again (206, 3905).
- A node ignored requests during a test, so some links stayed untested when the sequencer moved (206).
- A sequencer that two layout servers did not hear was replaced without a stall, and so without tests. The controller dropped a replica that only it could not reach.
  Only members were tested afterwards, so the same controller left it out again (3470).

**Fix.** A node keeps the last result of each link (`LinkTester`), and tests of different links overlap. All links, including those of spares, are tested
[once a second](../operations/operator-healthy-with-cut-link.md), and at once when the sequencer's heartbeat is overdue. The earlier proposal, to await a finished test
before a move, addressed only the second cause.

With the seeds 0 to 39, the longest gaps are now 0.8, 0.1 and 1.2 s. The whole sweep then failed for another set, 498, with 2.5 s and two further causes:

- A reader that no layout server heard reported no cut link, so the stalled sequencer seemed usable. Such a reader now counts only if its shard has no other.
- Clients left a stalled gateway for an idle one that could read but not commit. The layout servers now give a gateway with such links the weight 0 in the others' summaries.

On `2006feb2`, no set of these failed:

| Sets | Run | Longest gap |
|---|--:|--:|
| Up to two links of separate nodes | all 4,373 | 0.8 s |
| Up to three links | 17,105 of 171,051 | 1.3 s |
| Between four shared nodes | all 4,095 | 1.6 s |
| Random | all 5,000 | 1.6 s |

On `1e2fa95c`, the complete check had no failure. The longest gaps were 1.4 s among the 171,051 sets of up to three links, and 1.5 s among the shared and the random ones.

**Tests.** `GeneratedPartitionTest.commitsDespiteRandomSet206`, `498`, `3470` and `3905`. Each runs its set with 40 seeds.

On `c30482b5`, all 180,146 sets passed, with a longest gap of 1,618 ms.

On `89548d40` they passed again, with 1,638 ms.
