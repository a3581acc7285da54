# Scaling out

## One run from many load generators

A process here may open 20,000 files, and 60,000 clients need a connection each. Independent `bench` runs would not do:
one run's audit would see another's transactions in flight, and percentiles cannot be averaged.

The generators synchronize through records in the store under test, which needs no further port or credential. Each has
an explicit index, because a counter of arrivals would keep the entries of an interrupted run (reasoned, not built).
A follower writes a random token, the leader answers with its own, and every later record carries the leader's token, so
old records are ignored. Each second's histograms and a bit set of the milliseconds with a commit are merged exactly.
The generators leave the start barrier up to one poll (5 ms) and one read apart, so a merged commit gap can be too short
by that much.

At first each follower scanned the holds to check its own clients, which reads 5M records once per generator. Followers
now send the leader their expectations, 9 bytes per booking, and there is one scan.

## What grows faster than the cluster

`MessageCensus`, in the simulator's tests, counts messages by type. Its arguments are stripes, shards and gateways.

