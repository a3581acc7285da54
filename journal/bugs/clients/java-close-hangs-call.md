# java-close-hangs-call

**Found by** an independent tester (a model) of the Java client.

**Symptom.** A call that raced with `close()` blocked forever, once in some hundred closes.

**Cause.** `ClientThread` assumed that Netty's `execute` either runs a task or throws. It checks its state and then offers the task, and if the loop ends in between,
it cannot remove the task from its queue and returns normally.

**Fix.** After the offer, `dispatchTask` checks `isShutdown()` again, and whoever claims the task first either runs or rejects it. In the source of
`SingleThreadEventExecutor`, the last pass over the queue follows the change to that state, so a task that passes the check does run.

**Cost.** Two small objects per call from another thread.

**Test.** `ClientThreadTest` ends the loop exactly between the check and the offer.
