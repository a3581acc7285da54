# untraced-runtime-faults

**Open, without a test. Found in** the project's own records. Each was seen in one or two runs, and none has a known trigger. No reproduction was attempted.

| Observation | Next step |
|---|---|
| Resident memory of all nodes grew by 0.1 of 11.6 GB in 21 steady minutes ([fault runs](fault-runs.md)) | Run for hours with native memory tracking, to tell a leak from heap pages that are touched for the first time. |
| A gateway logged an `epoll_ctl` error after a restart, and closed that connection ([audit](independent-audit.md)) | Repeat restarts under load, and keep the error number, which the record lacks. |
| In two runs, the sockets' counters showed a twentieth of the round trips ([gateway cost](gateway-cost.md)) | Repeat them, and record the clients' reconnections. |

None of the records reports a lost commit or a wrong answer from these.
