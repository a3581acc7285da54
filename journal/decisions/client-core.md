# The client's core

## Problem

The client has three users with different needs. A booking server wants blocking calls. The load generator runs 60,000
clients at more than 1.5 million requests per second, on cores that it shares with the servers. The simulator needs
the same retry and resubmission code on a virtual clock, or rules 9 and 10 would be tested only in a copy.

## Design

These choices were reasoned; the alternatives were not built.

- **One state machine with `CompletableFuture` as its callback type.** A future without an asynchronous stage runs
  its dependents on the completing thread, so it is deterministic. A private callback interface would save a few
  compare-and-set operations per request, but needs a second layer of wrappers, and the simulator would then not run
  the public API. The blocking client passes the caller's function back to the waiting thread through a queue. That
  costs two thread changes per attempt and leaves it with no retry logic of its own.
- **Writes are buffered on the caller's thread, under a short lock.** If `put` were queued for the event loop, a stage
  already running there could finish the attempt before the `put` arrived. For the same reason a read captures the
  attempt's own writes when it is called, not when it is sent.
- **No timer or map entry per request.** Requests lie in an array indexed by the low bits of their id, and an id whose
  index is taken is skipped. A parallel array holds the time at which each needs attention, and one 10 ms tick scans
  it while anything is outstanding. Visiting connections instead would touch 60,000 objects per tick.
- **Silence is counted in ticks, not in time.** After a pause of the client's own process, a time limit would expire
  before the socket is read, and every connection would move at once.

## Measurements

One event loop ran 60,000 clients in a scattered order against a gateway stub on another thread that answered at once,
over loopback TCP. Each transaction read two keys and wrote three 64-byte values, which is two requests. The figure is
the CPU time of the client's thread per request, with codec, system calls and the driver's own code, in three windows
of 1.5 s. The machine was shared and busy (load average 18 on 32 cores), and the driver was a temporary program.

| Connections | Transactions in flight | CPU per request | Allocated per request |
|---|---|---|---|
| 1 | 1,000 | 2.21, 2.24, 2.22 µs | 1.1 kB |
| 100 | 1,000 | 5.2, 4.6, 4.8 µs | 1.1 kB |
| 2,000 | 2,000 | 24, 21, 22 µs | 1.2 kB |

The goal was about 1 µs, and this misses it. In a profile of the first row, the largest item was the driver's frame
that first touches the chosen client, and the next was the first touch of a request when its reply arrives; both look
like cache misses. The other rows run the same client code, so their cost is that of the sockets: with one request per
write it is ten times everything else. Sharing connections matters far more than tuning the core.
