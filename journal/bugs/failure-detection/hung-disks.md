# log-layout-disk-blocks-repair, core-hung-storage-member-not-replaced, operator-restart-hung-disk-blocks-repair

**Found by** independent testers (models) of the log, the core and the operator's tools.

**How it showed.** A node whose `fsync` never returned kept sending heartbeats. As a layout server it was in every plan and never promised, so no repair
passed the probing phase. As a replica it was never replaced. After `restart` it never exited, and counted as restarting forever. One more crash then stopped the cluster.

**Cause.** Heartbeats come from the event loop, and said nothing about the disk. The 15 s of a restart counted from the last heartbeat.

**Fix.** `MonitoredDisk` reports a write that has run for 10 s. Such a node, and a layout server with a full disk, is no candidate and counts in no
expected quorum, and `status` names it. The 15 s start at most 3 s after the first announcement. A node that is asked to stop waits at most 3 s for its disk.

Leaving out whoever misses one controller's probe was rejected: one cut link would then evict a member.

**Cost.** A disk that stalls for over 10 s is replaced, which copies its stripe. One that is merely slower than the appends is reported as under repair, and stays.

**Tests.** `MembershipScenarioTest.replacesMemberWhoseDiskHangs`. `NodeServerTest.stopsAlthoughDiskTaskHangs`.
