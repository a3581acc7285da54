# A trial from the manual alone

The tests run each feature as its author meant it to be used. To find what they miss, a model that had not seen the
source followed the README and `docs/` in a fresh clone, and made ordinary mistakes on purpose. No person took part.
Times are from a shared, busy machine.

## What was tried

- `demo` (62 s with the build), a local cluster from another working directory, and the commands for records, status,
  checkpoints, the log and benchmarks, many also with `--json`.
- The archive, and from it a TLS cluster on four loopback addresses, each "host" with only its own credentials and a
  shell loop as supervisor. Then: add a node, `reload`, `drain`, `restart`, and replace the authority.
- A separate Maven project on Java 17: a sale with an idempotency key, a counter, a scan and the change feed.
- curl with and without TLS, server-sent events, metrics, and a screenshot of the status page.
- Backup and restore under TLS, restore to a position, import and export, and resizing a local cluster.
- Mistakes: wrong paths, identities and authorities, a stopped or unbootstrapped cluster, ports in use, misspelled keys,
  empty and oversized values, `LANG=C`, and SIGINT during `local start` and `demo`.

Not tried: the systemd unit, separate machines, macOS, and the recovery table's disk failures.

## Stumbles

| What happened | Cause | Fix |
|---|---|---|
| Under `LANG=C`, `put seat Zürich --value größe` succeeded but stored replacement characters, and a UTF-8 shell could not find the record. | The JVM decodes arguments by the locale. Keys that differ only in their non-ASCII bytes named one record. | The launcher sets a UTF-8 locale. An argument that is not UTF-8 is refused. |
| After the README's `put`, `bench onsale` ended with "Index -67 out of bounds". | The audit decoded every record of the table `seat` as its own. | It skips other keys. One of its own seats with a foreign value is reported as missing. |
| `bootstrap` and `backup` with too weak an identity printed nothing for 60 s. `drain` of a reader with the read-only identity printed "Drained". | Their retry loops treat a denial like an outage, and a reader is in no layout, so that drain had nothing to wait for. | Administrative commands check the certificate's access first. |
| `bootstrap` before the nodes ran was silent for 60 s. So was `local start` after its data had been deleted, as the page on restore advised, until it was interrupted. | A wait gave its reason only at the timeout. | Every wait prints its reason each 10 s, and the page gives the steps for a local cluster. |
| `status` did not show an incomplete restore (known before the trial). | Only the readers knew. | Heartbeats carry it, so `status` and the status page name it, and `available` is false. |
| `put --value-file /dev/zero` ran out of memory after 17 s, and `--value-file -` was a missing file. | The size was checked before reading, and a device has none. | The read is bounded, and `-` is standard input. |
| `export --to -` created a file named `-`. | Only `import` knew that name. | It is refused: a pipe could not tell a complete export from a partial one. |
| A signal during `export` would leave its partial file (seen in the code, not in the trial). | A `finally` block does not run then. | The file is deleted at exit. |
| `sealstore` and `sealstore help put` were usage errors. | | Both print the help. |
| A missing input file was `java.nio.file.NoSuchFileException: nofile`, and a wrong authority "General OpenSslEngine problem". | Library messages were passed on. | The messages name the path, or `ca.crt`. |
| The client's page named no packages and never showed where options go. `value()` of a duplicate threw. | | The page shows all three. |
| `status` on a database host lacked `read-only.pem`, and the archive's manual linked to files that it did not contain. | | The installation page says so. The archive has the README, the examples and the journal, and a test follows every link in it. |

## Left as it is

- `get` on a stopped cluster fails after its 10 s deadline, with "Connection refused". A refused connection looks the same
  during a restart, which the deadline is meant to cover.
- The first `get`, `put`, `scan` or `status` of an installation took about 4 s, and later ones 1 s, because the first
  writes a class archive.
- `Priority` is in the package `io.sealstore.protocol.transaction`, unlike the rest of the client's API.

## A second trial: two booking services on 0.2.0

A model that had not written the product read the manual, and built two small services from the archive of `4a5b0862` alone: one
with Spring Boot 3.5.6 on Java 17, from the [recipes](../../docs/data-modelling.md) that it wrote meanwhile, and one with the Python
client. No person took part. Each time is one run at a load average of about 30 on 32 CPUs, and excludes reading and writing.

| Step | Seconds | Result |
|---|--:|---|
| `scripts/package` in a fresh clone, with a filled Maven cache | 44 | |
| `local start --tls` from the unpacked archive | 15 | |
| First build of the Spring service, with downloads and a `@SpringBootTest` on the test kit | 40 | Passed at once; the test took 11 s |
| Start of that service, with gateway addresses and credentials only | 7 | |
| `pip install` of the Python client | 16, then 11 | Failed first; see below |
| 700 visits by 16 threads across both services, with SIGKILL of a gateway and of the sequencer | 27 | 524 orders, 103 over the limit, 67 expired holds, 6 without seats, no error |
| Audit | | The 1,048 sold seats were those that buyers were told, and the sum of the counters; none exceeded 6 |
| `status --check`, `local start` for the two dead nodes, `status --wait` | 2, 7, 2 | The remedy named both nodes |
| `backup`, a new cluster, `restore` | 4, 7, 4 | The exports of `seat` were equal except for versions |

From the start of the build to the verified restore, under seven minutes passed.

| Stumble | Fix |
|---|---|
| `pip install` failed where only `flit_core` 4 was available. | The package accepts it. |
| The Java page named neither reverse scans, ranges, the default limit, a record's accessors nor most reasons of `NotAppliedException`. They were found with `javap`. | The page has them. |
| The Python page had no parameters for `scan`, which returns a list on the client and a dictionary in a transaction. | The page says so. |
| Three pages referred to the `httpUrl` "that `status` shows", which only `--json` does. | They name the option. |
| The HTTP page and the guarantees said that a condition cannot cover a range, below the section that shows one. | Removed. |
| `bench-contention` printed a JVM warning to standard output, before what should be only JSON. | JVM warnings go to standard error. |
| `local start --base-port 43200` failed with "Address already in use", and no listener remained there. The port is in the range of outgoing connections, the probable cause. | The option's row advises a lower port. |
| The backup's `firstTime` was in 1970. | It means the start of the log, and the page says so. |

Not tried: separate machines, systemd
and Prometheus.

## A repetition after the client's split

The recipes were built again from the archive with Spring Boot 3.5.6 on Java 17, beside a Python client, with TLS and a continuous backup. 700 visits with a gateway and the
sequencer killed gave no error. The 694 sold seats were those that buyers were told and the sum of the counters, and a restore to a time lacked exactly the one later record.

The status page was opened in Chromium with TLS, with `ca.crt` and the exported `read-only.p12` in its certificate store. It showed a paused reader's lag, three dead nodes,
the right epoch history after a layout server's restart, and a remedy without any layout server.
