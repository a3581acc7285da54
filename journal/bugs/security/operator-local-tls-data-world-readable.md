# operator-local-tls-data-world-readable

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Another user of the machine read the records of a `local start --tls` cluster from its log files.

**Cause.** Data directories and their files got the mode of the umask.

**Fix.** Every node creates its directory with mode 700 and its files, `lock` included, with mode 600. `local start` restricts the existing
directories of a cluster with TLS. `server` leaves an existing directory's mode alone, since it may be a mount point that another user owns.

**Cost.** A program that reads the files must run as the node's user.

**Test.** `FileDiskTest.createsDirectoryAndFilesThatOnlyOwnerCanAccess`.
