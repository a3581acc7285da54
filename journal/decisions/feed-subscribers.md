# Thousands of HTTP feed subscribers

## The problem

With 4,200 subscribers that never read, `/health`, `/ready` and `/metrics` stopped answering. Streams held all 4,096
connections, their unsent pages shared one budget with `/metrics`, and each read every entry of the log for itself.

## Options

Closing the oldest idle connection at the limit helps nothing here, because a stream is never idle, and it would race with
commits on pooled connections. A second port for probes is one more setting. Chosen: each kind of route has its own
limits. Streams get 1/16 of the connections and their own buffers, where the subscriber that has not read for longest
is dropped, and another 1/16 serves only probes, which also covers 4,096 ordinary clients.

I expected that to be enough, but 256 subscribers still cost commits: a subscriber that never reads keeps being served until
the kernel's buffers are full. Subscribers at the head ask for the same page, so each HTTP thread now reads and encodes
it once.

## Measurements

One gateway, tolerance 0, `onsale` at scale 0.001 and 2,000 visits/s, on a shared machine with a load average of 12 to 30.
A client probes the three paths in turn for 9 s, with a timeout of 3 s. One run each, so the latencies are noisy.

| | Subscribers | Probes answered, failed | Median probe | Commits/s |
|---|---|---|---|---|
| Before | 0 | 228, 0 | 5 ms | 2,581 |
| Before | 4,200 | 44, 10 | 34 ms | 1,920 |
| Limits by kind | 4,200 | 99, 0 | 13 ms | 2,429 |
| Also shared pages | 4,200 | 219, 0 | 4 ms | 2,606 |
