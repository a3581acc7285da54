# The ahead-of-time cache of a node

**Problem.** A node spends about 5 s of CPU time before it serves, most of it loading and linking classes. Every restart after a fault waits for that.

**Decision.** `sealstore create-cache` runs a temporary node with every role and TLS through a bootstrap, a commit and a checkpoint, and stores the JDK's cache (60 MB) in the
installation. It takes 15 s. The launcher passes the cache to `server`. After a change of the jars or the JDK, the JVM logs the mismatch and starts without it.

Restart of the default local cluster of 11 nodes on 4 CPUs of a busy machine, alternating:

| | Elapsed s | CPU s of all nodes |
|---|---|---|
| Without | 15.7, 21.9, 21.8 | 54, 59, 68 |
| With | 11.3, 10.7, 9.3 | 36, 35, 30 |
| With an outdated cache, one run | 17.4 | 62 |

| Option | Why not |
|---|---|
| A cache in the archive | It fits only the JDK build that made it. |
| A node writes it when it first stops | The service cannot write to its installation, a killed node writes nothing, and the stop would take 8 s longer. |
| Train with the warm-up's load, and keep the method profiles | Starts were as fast (8.4 to 11.4 s against 15.2 to 16.3 s), but training took three times as long. |
| Replace the [warm-up](cold-start.md) | The cache has no machine code. With it alone, the first second of an on-sale had at most a third of the warm rate, against over 80% with the warm-up. That was not measured again. |
