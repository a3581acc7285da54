# exception-stops-socket-thread

Found by an independent tester (a model).

**How it showed.** After direct memory had been exhausted once, a host with a socket thread received no message again, and could not terminate, so the node never restarted.

**Cause.** A task that threw ended `TaskHandoff.runBatch` before it scheduled the next batch. Termination waits in the same queue.

**Fix.** The exception of a task aborts the host, like that of a role, and the later tasks still run.

**Test.** `IoThreadsTest.terminatesHostIfTaskOfThreadThrows`.
