# The final audit of 0.5.0

## The question at full size

Does the main job keep every promise on the release's last code, with expiring holds and idempotent payments, while servers lose power and the network is partitioned?
One host cannot answer that: it runs a quarter of the data at a fraction of the rate, and its nodes share one disk and one clock. The smallest cluster that runs the full job is [that of the earlier runs](full-size-0.5.0.md).

That run passed its checks, but recovered far more slowly than those of the speed work, on other machines. Only the same shape can answer the next two questions:
is that due to the machines, or to the fixes since 88d30aab? And does the plain on-sale still reach 250,000 commits a second?
