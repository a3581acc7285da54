# The limits of 0.5.0 at full size

## The questions

One host cannot answer these, because its nodes share CPUs and a disk, and its data is a quarter of the size. The smallest cluster that runs the full job is [that of the earlier runs](full-size-0.5.0.md).

1. Does a reader that loses power at 75% of the capacity cause refusals, on disks of the documented size?
2. After a power loss of all servers, are hot transactions normal within 5 s of the cold ones?
3. When the data outgrows the readers' memory, does the cluster keep 90% of the offered commits, without a timeout?

## The runs

The build was a2773db1 with the eviction order of 01b73155. Each storage node had `log_capacity_mib = 10240`, which is 5 C, on a disk whose unsynced writes survive the power loss. **Each row is one run,** and the second reused the data of the first.
In both, the host took up to 2.4 of one reader's 4 cores.

| Run | Offered visits/s | Result | Checks |
|---|--:|---|---|
| 1. Expiring holds and idempotent payments, 200 s | 300,000, which is 75% of the earlier runs | 148,000 commits/s before the last fault | Audit passed. 253,635 recorded calls, no violation. |
| 2. Plain, with readers of 1,600 MiB, 150 s | 300,000 | 147,527 commits/s, 71 refusals/s, no timeout. Cold p50 49 ms, p99 469 ms. | Audit passed. 267,951 recorded calls, no violation. |

| Question | 2b3a38ff | Now | Target |
|---|---|---|---|
| 1. A reader loses power for 4 s | Up to 152,000 refusals/s for 90 s, near the capacity | No refusal. It had caught up 13 s after its start, and the disks stayed below 30%. | None: met |
| 2. All servers lose power | 50 s of refused reservations | One generator's hot p99 was normal 2 s after its cold one, and the sequencer's refusals ended within the same 5 s as the gateways' | 5 s: met |
| 3. Data beyond memory | 58,553 commits/s, 171,306 timeouts | 98% of the best 10 s, and no timeout | 90%, none: met |

After the power loss of all servers, the first commits came after about 13 s, and 90% of the rate after about 33 s. That is no faster than at the full rate, because one shard's load again waited for the slow machine.

In run 2 the readers stayed below 1,590 MB, and made up to 9,400 lookups a second. All refusals came from one generator within 20 s.
The readers had finished their first eviction before it began, whereas 2b3a38ff began to evict during its run.

| Run 2, % of one core | Computing | Sending | On disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Gateway (3 cores) | 46 | 125 | 0 | 32 | 97 |
| Reader (4) | 118 | 105 | 0 | 64 | 105 |
| Storage (2) | 21 | 81 | 7 | 19 | 68 |

## What stands out

- With the lower limit, the slow reader took 89 s to load its records, because it evicted meanwhile. The audit of run 2 took 150 s, against 83 s.
- A reader's return at the full rate, beside a slow replica, was not repeated. It [caused refusals](full-size-0.5.0.md), which `refusals-at-peak` includes.
