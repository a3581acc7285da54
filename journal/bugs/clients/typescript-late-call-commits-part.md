# typescript-late-call-commits-part

**Found by** an independent tester (a model) of the TypeScript client.

**Symptom.** With a missing `await`, half a transfer committed, and the call succeeded.

**Cause.** The client noticed only a late call that followed the function's last read at once.

**Fix.** A function that ends while one of its reads is pending commits nothing.

**Open.** Work that the function has not awaited, and that waits for something other than a read, cannot be seen. When the function ends, it equals unrelated background work, such as logging. Tracking every promise with `async_hooks` would refuse both.

**Cost.** A function that starts a read and never awaits it now fails.

**Tests.** "commits nothing if the function ends during a read" in `misuse.test.mjs`. The next test shows the open case, and is marked `todo`.
