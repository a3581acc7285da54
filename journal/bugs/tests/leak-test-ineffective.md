# leak-test-ineffective

**Found in** the project's records. Without the fix of the JDK's leaking aligned buffers, the test failed alone but passed within its class.

**Wrong guess.** That other tests left a buffer in the JDK's cache. In a JVM of its own, the test still passed without the fix.

**Cause.** The JDK drops a cached buffer that is not aligned, and allocates another. So the leak ends once `malloc` returns an aligned block. A block from `mmap` never is one,
but glibc raises its threshold for `mmap` after the first large `free`. A small program leaked 256 MiB in two of three runs, and nothing in the third.

**Fix.** The server module's tests run with a fixed `MALLOC_MMAP_THRESHOLD_`. With the fix of the leak removed, `NativeMemoryTest` fails in a run of the whole module.
