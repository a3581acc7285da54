# Three ways in which a node exited or failed without need

| Report | Found by | Symptom | Cause | Fix |
|---|---|---|---|---|
| log-io-error-exits-process | An independent tester (a model) of the log | On a file system that returned `EIO`, the process exited at its first retry. | Only a failure inside an incarnation was retried, not one of opening or closing the data directory. | After the first start those are retried too, unless another process holds the lock. Until the `lock` file is back, the node does not create the directory anew, which would put it below the mount point. |
| stress-noexec-tmp | An independent tester (a model) of resource limits | With `/tmp` mounted `noexec`, every reader failed forever. | zstd-jni extracts its library there. Netty did too, and silently lost epoll and BoringSSL. | The archive has the Linux libraries unpacked in `lib/native`. A library that still cannot be loaded ends the process with its message. |
| stress-warm-up-descriptors | The same | At a limit of 1,024 descriptors and with full ports, the node failed with `EMFILE`. | The warm-up's cluster took about 480 of the descriptors that were reserved for files. | It has a reserve of its own, and is skipped below a limit of 4,096. |

**Cost.** The archive grows by the compressed libraries. A node accepts 768 fewer connections, and one with a low limit starts cold.

**Tests.** `NodeServerTest.keepsRestartingWhileDataDirectoryCannotBeOpened` and `exitsIfNativeLibraryCannotBeLoaded`;
`NodeResourcesTest.runsWithoutUsableTemporaryDirectory` and `skipsWarmUpWithFewFileDescriptors`.
