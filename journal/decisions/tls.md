# Mutual TLS

## Problem

Every connection off loopback must be encrypted and authenticated, and a client must not be able to send what a node
can. The hard case is 60,000 clients that connect to about 20 gateways of 1 or 2 cores within 10 s: 3,000 handshakes
each, so 3.3 ms of one core per connection, on the event loop that also sends heartbeats.

All figures come from a shared machine at a load average of 30 to 150 on 32 cores. CPU times there are inflated and
noisy, and elapsed times say little.

## Decisions that were reasoned, not measured

- **Identity in the subject, authorization at the one place where messages arrive.** Roles and the simulator know
  nothing of it. Replies pass the same check, because a role handles a forged `Release` as readily as a real one.
- **The node id is verified, not the host name.** Several nodes share a host, and a node can move. Frames wait until
  that check has passed, so nothing reaches a wrong node.
- **One file for certificate and key,** so a rotation is one atomic rename and a reload never sees a mismatched pair.
- **No revocation lists.** Replacing the authority is needed anyway and takes three commands; nodes close the open
  connections of a retired authority.
- **Closing bypasses the TLS handler.** Its orderly close first flushes queued writes, but an incarnation that ends
  with a violated invariant must drop them.
- **Handshakes stay on the event loop, 16 new ones per iteration.** Netty's task executor would move only the Java
  callbacks, not BoringSSL's cryptography. A second loop for handshakes would use a second core, but each channel would
  have to move between loops; it was not built. A queued connection has no TLS state, so one that its client abandons
  costs nothing.
- **The client waits 3 s for a handshake,** doubling with each stall. Its usual 0.6 s for a silent gateway would abandon
  handshakes just as a busy gateway reaches them. The cost: a new connection needs 3 s to leave a paused gateway.

## Handshake cost

`ConnectionBenchmark` opens 3,000 connections at once to one new gateway and reads a key on each. First version, with
the gateway confined to one core, in rounds on the same process:

| Round | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| TLS: CPU per connection, µs | 3,800 | 2,080 | 1,416 | 1,083 | 876 |
| TLS: elapsed, s | 13.4 | 6.6 | 4.5 | 3.9 | 3.0 |
| Plaintext: CPU per connection, µs | 556 | 260 | 240 | 296 | 306 |

Resident memory grew by about 11 KB per connection after the first round.

The guess was that P-256 arithmetic would dominate. It does not in the round that matters: the two JIT compilers used
more CPU than the event loop. A profile of the loop showed the JDK's path validation in 36 of 128 Java samples, and zlib
compressing the certificate, which Netty enables by default. One run of each variant, side by side, first round:

| Variant | Process CPU per connection, µs | Event loop, user CPU, s |
|---|---|---|
| First version | 2,573 | 4.8 |
| No certificate compression | 2,830 | 4.4 |
| Also reuse a certificate's validation for 1 s | 1,740 | 3.4 |
| Also X25519 as the only group | 1,830 | 3.3 |

Compression alone is within the noise. Reusing validations gains the most, so both stayed; restricting the groups gains
nothing measurable, so Netty's defaults stayed. An earlier comparison of the first and third variants on one core, two
alternating runs each, was less clear: 3,340 and 2,396 µs against 2,506 and 2,650 µs. The reuse helps only clients that
share a certificate; 3,000 distinct certificates were not measured.

A repetition of the four variants at a load average of 150 had not finished after 40 s, with the clients busy and the
gateways starved, and was stopped. It was not diagnosed, but reading the client for it showed a gap: after a slow
handshake the ordinary ping timeout applied at once, and could discard the finished handshake. Such a connection now gets
the longest ping timeout until its first reply.

The final version, not confined to a core, used 2,123, 1,300 and 780 µs in three rounds of 12.6, 6.2 and 4.4 s. By CPU
time, a cold gateway needs 5 to 8 core-seconds for 3,000 connections, and a warm one accepts about 1,200 a second. That
fits 10 s, but **no cold run of the final version on this machine finished within 10 s**. It remains to be shown on idle
machines. If it fails there, the compiler's share is the next target.

## Cost per commit

`onsale` at 4,000 visits/s (5,400 commits/s; scale 0.005, 256 clients on 8 connections, tolerance 0), alternating:

| | Server CPU per commit, µs | Cold p50, ms |
|---|---|---|
| Plaintext | 175, 204, 174 | 4.7, 4.8, 5.8 |
| TLS | 226, 212, 164 | 7.1, 8.5, 8.2 |

The CPU ranges overlap; the median latency was higher with TLS in every pair. At this rate batches are small and the
compiler is still at work, so this is no estimate of the cost at saturation.

At saturation, on 14 CPUs with the default cluster, scale 0.1 and 2,048 clients on 8 connections, alternating: 179k,
198k and 213k commits/s without TLS, and 140k, 151k and 168k with it. Server CPU per commit rose from 28-33 to 37-44 us.

## A successor with the same name

The check for retired authorities compared names, so an authority that was replaced under its own name kept its connections. Verifying every connection's
signature again at each reload would block a gateway's loop when certificates differ. A connection instead remembers the authority that signed its certificate,
and a reload compares that authority's name and key. Finding it takes 9 us for a shared certificate, whose verification the JDK caches.

## Details that the manual omits

- A node also keeps its previous credentials if the new ones name another identity, and retries every second.
- An open connection loses its access within a second of its certificate's expiry.
- Keys are written with mode 600. Attributes of a subject other than `CN` and `OU` are ignored.
- At the connection limit, a new connection replaces the oldest unfinished handshake.
