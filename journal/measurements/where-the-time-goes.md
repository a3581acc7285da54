# Where the time goes in the full on-sale

## The question

[Earlier runs](separate-machines-0.4.0.md) on 126 cores gave totals: 234,000 commits/s at a cold p50 of 107 ms, and 39 s from a restart of all nodes to the first commit.
They did not record what each machine did, and one host cannot, because its 42 nodes share CPUs, a disk and a loopback device.

**In each phase of the full job, how far is each role from its hardware limit, which machines finish last, and are they computing or waiting?** The smallest cluster that runs the full job has 126 server cores and 24 generators.
It runs once before the speed work, and again after each large change.
