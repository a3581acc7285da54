# The lease of grants

A paused gateway applied 8 of 8 commits that were sent after `access revoke` had returned. [The first design](access-and-quotas.md) had rejected a lease, because it would stop stale reads in an outage, and all shards with the one that holds the settings.

| Option | Result |
|---|---|
| Each commit reads the settings' key | Exact, but it makes every blind write a reader of one key, and covers no read. Not built. |
| A revocation starts an epoch that names its version | Exact for everything with a barrier, without clocks. It changes the layout's format, and makes a revocation depend on the layout servers. Not built. |
| The node only detects its own pause | It misses a gateway whose link is cut and heals. Kept for stale reads. |
| A lease that only a read of the record renews | One shard without a reader would stop all others. |
| A lease that a validation renews too | Chosen. Every reader replays every conflict section, so any shard can show that the record is unchanged. |

The lease lasts 4 s from the sending of a poll, and the command waits 5 s. A lease of 2 s would have kept the command's former 3 s, but commits take 1.7 s at the peak, and polls wait for the same readers.

Stale reads, feeds and administrative requests need no lease. A node that reaches no log cannot tell whether the cluster is down or has revoked somebody, so it must either refuse them in every outage or answer under old grants.
After a pause it can tell that it has not asked, so it refuses stale reads too, for up to 2 s.
A gateway closes its clients' connections whenever its lease ends, which drops the waiting requests. At first it [did so only after a pause](../bugs/security/access-cut-off-gateway-appends-after-revocation.md).

## Cost, only with TLS

- If no reader answers for 4 s, gateways close their clients' connections once, and refuse commits as unavailable instead of queueing them. They resume one poll, at most 0.2 s, after the readers.
- If the settings' shard has no reader, and the other readers restart or the gateways lose their last read, all shards wait for it.
- Each request compares two cached clock readings. Each node writes one small file for each change of a rule.
