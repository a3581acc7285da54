# Name resolution, host names, permissions and read errors

**Problem.** Eight reproductions broke the store with ordinary settings of its surroundings, and without any exotic fault. Each was fixed for its kind.

## Name resolution

A rolling restart onto new IP addresses stopped commits for 30 s, the JDK's default cache time. Four resolver threads served all names, so four blocked
lookups delayed every other one, and a name server that was down made known peers unreachable at their next reconnect.

| Option | Result |
|---|---|
| Netty's DNS resolver, which honors a record's time to live | Not built. It bypasses `nsswitch.conf`, so names would resolve differently from every other program's. |
| `networkaddress.cache.stale.ttl` | Not built. Java 17, on which the client runs, lacks it, and a library must not change its application's policy. |
| Always use the last address, and refresh in the background | Not built. The first attempt after a change would always go to the old address, which can cost a whole connect timeout. |
| A cache time of 1 s in the launcher, and `HostResolver`: one lookup per name, and the last addresses after a failure or 50 ms | Chosen. The longest gap of the reproduction fell from 30 s to 0.1 s (one run). |

A stale address is safe, because the handshake compares the cluster and node ids. A Java application still has its own JVM's cache time.

Two gaps remained. A node exited if its own name did not resolve at its start; it now retries until it does. And with lookups of 3 s, `status` called a serving cluster
unavailable, because its 2 s timeout included the first lookup. The timeout now starts after that lookup. A longer timeout would have delayed every report of a node that is down.

## Host names

Debian maps a machine's own name to `127.0.1.1`, and nodes bound that. A warning would have left the installation broken. Binding all interfaces for
every name that resolves to loopback would collide where several names share a port on one machine, and would expose a cluster without TLS. So only
that placeholder, and only with TLS, means all interfaces. Other names on loopback get a warning.

I expected trouble with unusual names in TLS's server name indication. There was none. Instead `init` died with a `NullPointerException` for `My_Db.1` and
`3db-`: the certificate builder parses a name as a URI. The extension is now encoded directly, and curl and Python verify all of those names.

## Permissions

Every `IOException` counted as a media error, so after one run as root a node deleted its intact `layout` file. Classifying exceptions by their type would
depend on the JDK's mapping of `errno`. The rule is structural instead: only a failed read of a file that is open is damage. Root also refuses a directory whose
`lock` file belongs to another user. The directory's own owner would have been the wrong test, since a container often runs as root on a volume that a user created.

## The device check

It sampled the last 16 names of the directory, which had become empty reserve files. It now judges state files and log files separately. One unreadable log
file never counts as a failed device, or one bad header block would stop a small node for good.

## Failure domains

`status` now lists sequencers, gateways or readers of a shard that share domains and span fewer than F+1. It does not clear `fullyReplicated`, which describes
the durable data and blocks `restart`, a part of the remedy. A shard with a single reader is a deliberate choice, and is not listed.
