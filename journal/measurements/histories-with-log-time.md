# Histories with log time, and `reset-time` under faults

An earlier check of recorded histories had reported three unjustified condition failures on expiring records. Two were gaps of the checker, and the third was not saved.
These runs looked for it again, on `cec51e00` with 16 processes on an overloaded machine. They found no loss and no wrong answer.

## Histories

Java, HTTP and Python clients ran random calls during kills, pauses, cut links, wiped and rolled-back disks, and checkpoints. The checker replays the commits and compares every reply with the result.
It bounds log time at each position by the `logTime` of feed pages, and all reads and conditions of an attempt must agree with one such time. It detected all 30 planted anomalies in run 1.

No client can see a pin. So a reply that needs a record to be present up to 2 s after its expiry is only noted, which could hide a bug. Runs 4 and 5 close that gap: their gateways were changed to omit pins, and the checker allowed none.

| Run | Workload | Calls | Commits | Reports |
|--:|---|--:|--:|---|
| 1 | Times to live up to 1.5 s | 14,066 | 4,974 | 88 from two rules of 0.4.0 that the checker lacked: HTTP stores refusals, and a limited `delete-range` needs a key. 22 notes of pins. |
| 2 | Up to 0.5 s, in 6 partitions | 21,251 | 7,385 | 462 notes of pins. No first attempt of a Java function committed on a pin. |
| 3 | As 2, single attempts only, no pins allowed | 32,581 | 9,279 | Two reads and one condition failure that need a pin. One repeat was "forgotten" after its key's lifetime, as documented. |
| 4 | As 2, without pins (331 omitted) | 15,644 | 4,626 | None |
| 5 | As 3, without pins (3 omitted) | 14,103 | 3,808 | None |

Run 3 rested on a wrong guess: that single attempts never reserve. A refusal for a reserved key makes them queue too, and run 5 shows that they then request pins.
Its condition failure listed one record as present, and another with a later expiry time as expired. A pin on the first explains that, and would also explain the lost report.
Neither is proved, because the pins of those runs were not recorded.

## `reset-time`

The clocks of all storage nodes jumped ahead by 30 s, an hour or 400 days, and were corrected. Two `reset-time` commands then ran at once, while nodes failed.
Each buyer wrote a hold and bought it through the same client, which can reuse its own write. How often it did was not counted.

| Check, in two runs with 11 jumps | Cases | Violations |
|---|--:|--:|
| No sale follows a position at which its hold was absent, and no absent hold returns | 2,570 holds, 1,730 sales | 0 |
| A hold that is written after a reset expires neither early nor late | 4,116 reads | 0 |
| An order with a deadline key has at most one payment, and every final answer agrees | 1,368 orders | 0 |
| A key that is new after a reset is not forgotten before its deadline (second run only) | Some of 267 orders | 0 |
| Control: purchases that read through `getSnapshotView()`, which the first check must report | 679 sales | 116 |

`sealstore chaos --seed 77`, whose audit had once timed out, passed with 7 rounds.

## Reproductions of earlier bugs

Of 150 scripts on real processes, 142 passed at once. None of the others showed a bug of the product.

| Scripts | Result |
|---|---|
| Two that need nginx or Prometheus | Passed once those were installed. |
| `declare-lost` with a dead storage node | Failed, then passed. The script waits 6 s for an added node, which had not started by then. `status` therefore listed it, and `declare-lost` rightly refused a running node. |
| A late HTTP request without an id | Outdated: its limited deletion now needs a key. It passes with one. `HttpTransactionTest.refusesLateCopyOfRefusedCommitWithoutId` and `HttpApiTest` cover it. |
| A delete on an overdue hold after full disks | Outdated: the reserve is allocated in advance, so another program's file no longer makes deletes fail. `ExpiryAfterFullDisksScenarioTest.commitsNoDeleteThatDependsOnOverdueHold` covers it. |
| A stack trace at a gateway's clean stop | Undecided: its 12 cluster starts twice exceeded its timeout. The 8 stops that the second run finished logged none. |
| Two that need recovery from a clean stop | Retired earlier, with that mechanism. |
