# file-contents-outlive-incarnation

Found by an independent tester (a model), by reading the JDK's source. The same review found the second mistake.

**How it showed.** Neither was seen in a cluster.

**Cause.** A checkpoint file beyond 64 MiB continues in a shared `Arena`, which only `close` frees. A failed incarnation closed no writer.
And each evicted partition cleared an empty sublist of the history of log time, which still moves the whole list, so that eviction took about twice as long.

**Fix.** A shutdown handler frees the writers' files, and `FileContents` may be closed while the compressor still adds to it. `LogTimeHistory` returns early if it has nothing to discard.

**Test.** None: the JVM reports neither the memory of a shared arena nor the copied elements.
