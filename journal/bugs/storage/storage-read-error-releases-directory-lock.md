# storage-read-error-releases-directory-lock

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** After one failed read, a second process could open the data directory. It replaced the progress files, and at tolerance 0 ten acknowledged commits were gone after the next restart.

**Cause.** `DeviceCheck` opened and closed every listed file, also `lock`. Closing any descriptor of a file releases the process's `fcntl` lock. A refused second `FileDisk` in the same process closed such a descriptor too.

**Fix.** `FileDirectory.listFiles` omits the lock file, and a process remembers its locked directories, so it never opens that file twice. `flock` was rejected: it does not exclude the `fcntl` lock of 0.4.0 during an upgrade.

**Tests.** `FileDiskTest.keepsLockAfterDeviceCheck` and `keepsLockAfterRefusalInSameProcess` read `/proc/locks`, because the JVM still lists a lock that the kernel has released.

**Cost.** None.
