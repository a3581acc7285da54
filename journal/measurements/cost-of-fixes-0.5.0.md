# What the fixes of 0.5.0 cost on one host

`d72310f8` alternated with 0.4.0 (`2b3a38ff`) on a 32-core AMD EPYC virtual machine that ran nothing else, three runs each. A cell lists its runs in order. No run had a refusal, a timeout or an unknown outcome, and each exited with 0 after its audit.

```sh
scripts/benchmark throughput baseline --bench-options "--clients 3072 --warm-up 10 --duration 15"
```

| Form | Version | 1,000 commits/s | Cold p99, ms | Server CPU per commit, us |
|---|---|---|---|---|
| Plain | 0.4.0 | 202, 178, 199 | 21, 33, 22 | 43, 48, 44 |
| Plain | 0.5.0 | 173, 218, 205 | 39, 20, 21 | 48, 40, 42 |
| `--expiring-holds --idempotent-payments` | 0.4.0 | 129, 128, 124 | 24, 25, 26 | 64, 65, 67 |
| The same | 0.5.0 | 118, 131, 130 | 27, 24, 25 | 70, 63, 64 |

The ranges overlap, so no cost shows. These runs have no TLS, standby, eviction or lifetime keys, so they do not measure the leases of grants and of a primary, the checks of reloads, or [the start position of a call](../decisions/start-of-a-call.md).
A comparison with `--local-options=--tls` gave no result: the script cannot read the nodes' metrics over TLS, in either version.
