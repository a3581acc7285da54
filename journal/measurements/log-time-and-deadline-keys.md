# An independent check of log time and deadline keys

The question was whether any source of a value lets a commit rely on an expired hold, and whether any mix of calls pays twice. Neither happened.

## Set-up

A local cluster of 13 processes with two shards, on a development build of 0.4.0 (`812cc250`). One storage node ran with a wall clock that a preloaded library shifted.
Three runs took 25, 135 and 175 s. The first had no faults. The others had 59 together: pauses of 0.15 to 2.5 s and kills of readers, gateways, storage nodes and layout servers,
also of all readers or gateways at once; checkpoints; and that clock 2 s, an hour or 400 days ahead, or 2 s or an hour behind. The clock was behind only while the other replicas ran.

- **Holds.** Each buyer wrote a hold that lasted 200 to 700 ms, took its value from one of 27 sources, and sent its commit between 80 ms before and 400 ms after the expiry.
  The sources were point reads, scans, range deletions, `addConflictKeys`, the client's last commit, the values of a conflict, every precondition, split and keyed commits,
  HTTP conditions, snapshots, read sets and reservations, and Python. A slow scan of a section whose holds kept expiring used pins. A second client polled each hold.
- **Payments.** Each order had a deadline in 0.1 to 1.6 s, and five calls through Java, HTTP and Python, half of them within 25 ms of it. A quarter refused, and most timeouts were 2 to 100 ms.

## Results

| Check | Cases | Violations |
|---|--:|--:|
| No commit follows a position at which its hold was absent, or was sent after the expiry (2 s after, with a pin) | 27,000 purchases, about 480 of them on pinned records | 0 |
| No hold is absent early, or present after it was absent | The same holds | 0 |
| An order has at most one payment, every final answer agrees with it, and nothing commits after "forgotten" | 12,822 orders, 64,110 calls | 0 |
| Control: a purchase that reads through `getSnapshotView()`, which the first check must report | 1,036 | 592 |

`demo` passed its audit, and so did `bench onsale` in its three forms.

One stated limit showed: while the wrong clock was ahead and a second replica was paused, 347 holds got an expiry time over 2 s too late. A time to live counts from the round's upper bound,
so such a hold keeps the wrong clock's error after that clock is corrected.

## The simulator's oracle

The request fuzzer invents its read sets, so the oracle rightly ignores them. But it then compared log time only with the limits that the log stores, so a gateway that dropped a client's
`validUntil` would have passed. It now also checks the limits that the client sent.
