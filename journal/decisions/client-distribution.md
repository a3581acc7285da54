# What an application needs to adopt the store

A trial as a new user stopped at four points: the client crashed under Spring Boot, every application server needed the
whole cluster file, tests had no store, and Python had only generated clients. Timings are from a busy machine of 32
cores (load average 25 to 45).

## The Java client's dependencies

Spring Boot 3.5 manages Jackson's annotations (2.19) and Netty (4.1). The client needs Jackson 3 and Netty 4.2, so it
failed with `NoClassDefFoundError`.

| Option | Verdict |
|---|---|
| Document version overrides | Forces Netty 4.2 on the application's web server. |
| Use only what Netty 4.1 has, and drop Jackson | Ties the server's transport to the oldest version that any application manages. |
| Shade in `sealstore-client` itself | The server passes Netty types to that module, and every build would pay for it. |
| Shade in a module that only `scripts/package` builds | Chosen. The jar has 13 MB, with native libraries for five platforms. |

With Spring Boot 3.5.6, WebFlux, Java 17 and TLS, the process mapped both epoll libraries and the renamed BoringSSL. SLF4J
stays a dependency, because its purpose is to be the application's.

A module exports whole packages, and the documented `Priority` shares one with the wire types. The bundle relocates the
others, so the name keeps working and the Javadoc has 35 top-level types. A wrong guess: `java.xml` is not optional.
Jackson loads `org.w3c.dom.Node` for every record, which only a run with `--limit-modules` showed.

## Connecting without the cluster file

| Option | Verdict |
|---|---|
| Discovery, as in Kafka: seed addresses return the gateways | Finds added gateways, but needs a third address per node for clients, a second handshake for each of 60,000 servers, and another mode for a load balancer that hides the gateways. Not built. |
| Use exactly the given addresses | Chosen. It needs no new message, and NAT and load balancers work. Added gateways need a load balancer or a new list. |

Weights name nodes, and an address can lead to another node on each connection. Remembering the last node of each address
would go stale, so the client applies only the sender's own weight. A migration still checks the target's reply before
it moves. The cost is a probe of a slow assigned gateway at intervals that double. A sole address counts as two
gateways, because a client with one never leaves it when it reports itself unavailable.

Without ids, two mistakes become possible, and both are refused: an address of a node that is no gateway, and a list that spans
two clusters. The second check starts with a thread's first handshake.

## The test kit

The server needs Java 25 and the tests run on 17, so the store is a process. One node has all roles, and `bootstrap` starts
at the same time. Milliseconds until the first read, for starts 2 to 4 of a JVM, in two alternating rounds:

| JVM options | Round 1 | Round 2 |
|---|---|---|
| The server's | 2,775, 2,405, 2,457 | 2,472, 2,427, 2,694 |
| C1 only (chosen) | 2,095, 2,265, 1,904 | 1,996, 2,141, 2,687 |
| C1 only, no bytecode verification | 1,906, 1,745, 2,000 | 2,064, 2,000, 2,100 |

A JVM's first start also loads the client, and took 2,765 and 3,411 ms with C1. A class data archive was not tried: the
JVM writes it at a clean exit, and the kit kills the server.

## The Python client

HTTP has no snapshots across requests, so a transaction's reads become the conditions of its commit. Two cases needed more.

- **No writes.** Reading again and comparing misses a record that was inserted and deleted in between. The client instead
  sends its conditions with one that always fails. The error lists all failed conditions at one snapshot, and a used
  idempotency key is reported first, so one request validates both and writes nothing.
- **A lost reply, and then a refusal.** The first copy can still be on its way, and a condition on absence or a counter's
  bound can hold again later. The earlier example ran the function again under a new key, which could commit twice. The
  client now uses up the key with a commit of its own, and learns from the stored result which came first. It cannot do that
  with the caller's key, and then reports an unknown outcome.

Eight threads incremented four records and a counter while their gateway was paused twice and then killed: 1,385 calls
succeeded, none failed, and both sums were 1,385.

OpenAPI Generator 7.14 (Python, TypeScript, Go) logged 70 errors for the scheme `mutualTLS`. Its Python client rejected a string for a
`oneOf` of string and object, and decoded no error body under `default`. `Bytes` now has no type, which costs TypeScript its
union, and errors are under `4XX` and `5XX`.
