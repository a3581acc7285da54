# reader-out-of-memory-loop

**Found in** the project's own records ([reader state](../../decisions/reader-state.md)).

**Symptom.** A reader on a machine that is too small for its shard loaded until the kernel killed its process, with all other roles in it, at every start and without a message.

**Cause.** Replay must apply the whole log, and nothing compared the store with the machine.

**Fix.** `MemoryGuard` compares the store every 100 ms with the machine's or container's memory, less the heap and 512 MiB. Above that, the reader frees its state, logs how far it got,
and reports full memory, so that `status` names it. It refuses no puts. It loads again after a trim, at most once a minute, because only a later checkpoint can be smaller.
The configured limit is no such bound: a reader above it must go on serving, so that records can be deleted.

**Several readers of one host** could still exceed it together. Dividing the bound among them would stop a large shard that fits beside a small one, and a bound from the available memory would let
any other program stop a shard until the next trim. So both must hold: a reader stops if it exceeds its equal share while the host has less than 512 MiB available (`HostMemory`).
`NodeSettingsTest.boundsStoresOfAllReadersOfOneHostByItsMemory` shows that.

**Several readers of one container** saw the available memory of its host. Java's `getFreeMemorySize` is the container's limit less its usage, which includes the page cache, so a container
with a storage node would always seem full. `HostMemory` therefore reads the control groups, of either version, and adds their cached files. An independent tester (a model) of the tests also found that none
covered the use of `HostMemory` (host-memory-wiring-untested). The tests are `dividesBoundOfStoresOnceHostLacksMemory` and `dividesBoundOfStoresOnceContainerLacksMemory`, on files of their own.

**What remains.** Nothing was tested against the kernel's out-of-memory killer, or in a real container. Control groups are found only below `/sys/fs/cgroup`.
The message gives a lower bound of the required size.

**Cost.** A reader that would have survived in swap space stops.

**Test.** `FullMemoryScenarioTest.stopsReaderWhoseRecordsExceedItsMachineUntilSmallerCheckpoint`.
