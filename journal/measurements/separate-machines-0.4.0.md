# The full on-sale of 0.4.0 on separate machines

## The question

One host of 32 CPUs, which also runs the generator, saturates near 243,000 commits/s with 40M records, on 256 connections over loopback. It cannot show what 60,000 TLS connections
and a real network cost, or which role runs out first when each has its own machines.

**Does 0.4.0 carry 250,000 commits/s from 60,000 TLS connections on at most 128 server cores, at which latency, and which role limits it?** The smallest cluster that answers this is the
goal's own: 126 server cores, and 24 generators of 2 cores.
