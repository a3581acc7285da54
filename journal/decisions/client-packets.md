# Packets between clients and gateways

## The question for separate machines

A gateway's socket thread is runnable 85% of the time, and waits for a CPU for a third of it, while its machine has an idle core. One host has no tunnel that shares its cores.
**Do fewer acknowledgements, paced or bursty system calls, or another scheduling of that thread lower the machines' CPU time and the latency?** Two pairs of a gateway and a generator of 3 cores each, and one machine for the other roles, answer that.
