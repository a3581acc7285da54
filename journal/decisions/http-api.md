# The HTTP interface

All figures come from a shared machine with a load average of 40 to 110 on 32 cores. Request rates varied by a factor of
two between runs, so comparisons use the HTTP thread's CPU time (`/proc/PID/task/TID/schedstat`) per request.

## Where it runs (reasoned)

The API could call the gateway role directly and save a loopback hop. It would then run on the roles' thread, and repeat
the client's rules for retries, failover and unknown outcomes. Instead the listener has its own thread and is an ordinary
client, whose connection shares that thread. The probes also go through the node's binary port, so `/health` tests the
path that clients use. Routes, Jackson and the client are created at the first connection: on a node without HTTP
traffic, the thread had used 25 ms of CPU time after 171 s, including its start.

## Idempotency keys of conditional transactions (reasoned, then tested)

The first plan was `runTransaction`: read the records, compare versions, write. It takes two more round trips, and it
moves every value to the HTTP thread only to compare a version: up to 20,000 MiB for a request of 2 MB. Now the
idempotency record is one more condition ("absent") and one more put of `commitConditionally`. The gateway names only one
failed condition, and a repeat usually fails the user's conditions too. So after any failed condition the client reads the
idempotency record, and reports a duplicate if it exists. A test sends 32 copies at once.

## Bounded memory (reasoned, then tested with a 128 MiB heap)

A limit on bodies is not enough, because a small read can ask for 1,000 values of 1 MiB, and the gateway exits when it
runs out of heap. Reserving the worst case would admit only dozens of concurrent reads. The client got `maxReadBytes`
instead, and the API sets it just below the size of one reply of a reader. A result is then complete when its reply
arrives, and is either charged to the buffer budget or dropped at once. Bodies up to 16 KiB bypass the budget, so the
response to a commit that took effect is never replaced by "not applied".

## Speed

| Change | Request | Before | After | Kept |
|---|---|---|---|---|
| Resolve the key's deserializer once; write keys by hand | commit of 100 puts | 224–250 µs | 220–222 µs | yes |
| The same | scan of 100 records | 100–105 µs | 107–111 µs | |
| `String.getBytes` and a round-trip check, instead of a `CharsetEncoder` | commit of 1 MB | 2.3 ms | 3.0–6.0 ms | no |
| Branch-free byte loop that detects plain ASCII, then a raw copy | read of 1 MB | 1.9–2.1 ms | 2.1–2.2 ms | no |
| The same test on eight bytes at a time | read of 1 MB | 2.2–2.3 ms | 1.6–2.0 ms | yes |

- The first change was a wrong guess from a profile with about ten samples per method. It was committed, and described as
  removing the largest cost, before it had been measured; it gains little or nothing. With 1 ms sampling, the profile of
  that request is flat: no method has more than 6%.
- The 1 MB commit also took 3 to 10 ms on a fresh process after the second change was reverted, so that comparison mostly
  measured warm-up. The change had shown no gain, and was dropped.
- The clearest gap was the 1 MB read, with 74% of its Java samples in two byte loops: the check for text, and Jackson's
  escaping. The last two rows alternated between two gateways of one cluster. The branch-free loop was expected to be
  vectorized and gained nothing. A value with quotes or non-ASCII text still takes both loops.
- A small read costs 32 µs, and half of that is system time: one read and one write on the socket per request. Batching
  is the remedy: a key in a request of 100 costs 1 to 2 µs.

## Several threads

With random keys, one thread served 18,000 to 33,000 small requests a second. In the profile of a commit, 45% of the
gateway's samples were the write of the response, nearly all of it in the kernel, and parsing JSON was 6%. No change to
the Java code could gain much, so the listener got several event loops. Each has its own routes and client connection,
so they share only the buffer budget and the counters. `SO_REUSEPORT` would have shared nothing, but lets a second process
bind the same port unnoticed (reasoned).

Two gateways of one cluster at scale 0.1, alternating, at a load average of 46. Thousands of requests/s in the second to
fourth run; the new version also has the faster Base64, which affects only reads and scans:

| Request | One thread | Eight threads |
|---|---|---|
| Read | 26, 28, 27 | 47, 60, 112 |
| Scan of 100 | 7.2, 7.0, 8.9 | 19, 33, 35 |
| Commit | 26, 27, 33 | 43, 79, 67 |
| Conditional commit with an idempotency key | 21, 20, 26 | 29, 61, 34 |

The figures at 40 million records in the manual are about half of those at 400,000. The machine was busier then, and the
two causes were not separated. An earlier run at that size, seconds after a closed-loop `onsale` and at a load average of
44, gave only 5,200 scans and 18,000 conditional commits a second.

## Latency histograms (reasoned)

Timing each batch would miss the wait in the gateway's queue, and timing each call reads the clock twice per request. A
fixed sample of 1 in 31 would leave a quiet cluster's page empty. So every call is timed below 10,000 calls per second,
and above that one in 31, with the weight of the calls that it stands for. The cost was not measured separately.

## Rates of version 0.1.0

Two 2 s runs of `wrk` with 256 connections on the `onsale` data, against one gateway without TLS, with tolerance 0, two shards and
random keys. Other programs kept the machine's 32 cores busy, more so during the larger run.

| Request | Per second, 400,000 records | Per second, 40 million records | p50 of one connection, both sizes |
|---|---|---|---|
| Read one seat | 105,000–114,000 | 58,000–88,000 | 0.6–0.8 ms |
| Scan 100 seats | 36,000–38,000 | 17,000–18,000 | 0.6–0.7 ms |
| Commit one 100-byte value | 85,000–92,000 | 28,000–42,000 | 1.2–1.4 ms |
| Commit two values, with a condition and an idempotency key | 63,000–64,000 | 38,000–41,000 | 1.4–1.9 ms |
