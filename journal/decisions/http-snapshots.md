# Snapshots and retries over HTTP

**Problem.** HTTP could not read at a given snapshot. So the Python client had a concurrency protocol of its own: it validated reads with a commit that was designed to fail, in pages of 500,
and had copies of the rules for starvation and for log ids. Testers showed that `get_all` mixed snapshots, and that a scan of two pages needed write access. Each further language would have repeated that.

**Decision.** Reads take `options.atPosition`, commits take a `readSet`, and the gateway keeps a transaction's contention state in a token that the client returns.

## The commit

| Option | Result |
|---|---|
| Send hashes and `validUntil`, as the Java client does | Rejected: a client that omits the time sells an expired hold. |
| Read the keys again at the snapshot, to learn their expiry times | Rejected: one more hop, which carries all values. |
| The client sends each key's version as a condition | It works without a new mechanism, but version 0 holds again after a put and a delete. So a delayed copy could commit after its conflict was reported. |
| A conditional commit with the new condition `UNCHANGED_KEY` | Chosen. The readers supply `validUntil`, no values travel, and ids, keys and pins need no second path. |

## The retries

A gateway could hold the transaction in a session, but then a load balancer must be sticky, and abandoned sessions need a budget. So the state is a token of 82 characters.
It has a checksum and no signature, because it grants nothing that `/v1/reserve` does not. It holds no claim: the gateway derives that from the keys in `/v1/retry`.

- **Waiting inside the failed commit** would save a request, but a wait that outlasts the client's timeout turns a known conflict into an unknown outcome.
  A request for every backoff would add a fourth to the three of an attempt. So the error carries a delay, and only a queued retry needs a request.
- **Time** is the client's `remainingMillis`. With the gateway's clock in the token, a failover to a gateway with another clock would produce a wrong lease.
- **New response fields are opt-in,** because clients that were generated from the released schema reject unknown ones. For that reason reads do not return their `logId`, and the feed's `progress` event needs a parameter.
- **A bare `atPosition` returns records that have expired since.** Refusing them would fail a paged scan of any section with holds. A transaction's token has the time of its barrier instead, as in Java.
- **A turn asks for a pin** only if the transaction has read a record that expires, because a pin costs an append.

## Requests

A key with a deadline needs no transaction id, so Python just repeats the commit. Its unknown outcome needs an id even if no gateway has answered, so that id is the key's own fields.
For keys with a lifetime, Python has the same history as Java. The limit of a repeat counts from the first call's request for a transaction id, which precedes every commit. Counting from the start of the call would cost a round trip.

A stored refusal has the new code `already_refused`. As `condition_failed`, it would make a program that starts again after that error loop forever.

A deletion could not be repeated without losing its count. An idempotency key for each page would keep it, but needs memory, and deletions must work when that is full.
So a repeat counts at a snapshot before the first copy. A page without a key grew from 1,000 to 2,048 records, the `limit` that Python can no longer send.

## Proxies

The feed sends `X-Accel-Buffering: no` and `no-transform`. Idle connections last for 630 s, above the 60 s and 600 s that AWS and Google document for their load balancers.
That alone would let idle clients hold all connections 21 times as long, so the old 30 s apply while over half are open. Probes accept `OPTIONS` without a `Host`, HAProxy's default check.
Only nginx was run. A proxy's `Host` is still refused without TLS, because a `GET` after DNS rebinding looks the same.

## Measurements

Medians in milliseconds of three runs, in which single calls alternate between 0.3.0 and this version. Each has a local cluster of 11 nodes, on a machine with a load of 24 to 35 on 32 cores.

| Python call | 0.3.0 | Now |
|---|---|---|
| One read | 1.06, 1.09, 0.96 | 1.01, 1.09, 1.00 |
| Two reads | 4.64, 4.49, 4.05 | 2.17, 2.16, 2.02 |
| One put | 3.63, 3.23, 3.02 | 3.68, 3.31, 3.05 |
| Read and put | 4.81, 4.80, 4.38 | 4.90, 4.79, 4.44 |
| The same, with a lifetime key | 5.80, 5.46, 4.71 | 6.22, 5.70, 4.82 |
| One read, with a lifetime key | 4.62, 4.21, 3.81 | 5.03, 4.65, 4.16 |
| Read and put 5,000 keys | 356, 311, 327 | 322, 295, 300 |
| Scan 5,000 records | 83, 73, 61 | 77, 70, 61 |
| Read and put 1 MB | 57, 51, 42 | 58, 50, 41 |
| Delete 5,000 records | 31, 24, 29 | 34, 26, 30 |

Three calls are slower. Against one new cluster, the two clients differ by 3% for a commit with a lifetime key, which also fetches a key id, and not at all for the read with a key.
So the 9% of that read arise in the cluster. The deletion sends the same pages as before, and its difference was not traced.

With 32 processes on one key, five alternating runs gave 183, 282, 129, 266 and 290 commits per second before, and 201, 262, 116, 287 and 281 now. The slowest call took 1.8 s before and 2.1 s now, and none failed.

**Wrong guess.** The Python package shrank from 1,347 to about 1,270 lines, not by 300. Its contention, log and validation code is gone, but deadline keys, table scans and the shared history of repeats took about as much.
