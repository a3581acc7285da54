# standby-buffered-stop-allows-two-primaries

**Found by** an independent tester (a model), on real processes, from a developer's lead. It is **open**, as a case of `forced-failover-two-primaries`.

**How it shows.** `standby stop` cannot reach the standby, and is interrupted while its request lies in the socket buffer of a paused primary. The operator then promotes that standby with `--force`.
When the primary resumes, it applies the request, needs no lease any more, and sells a seat again. If the command runs until its timeout, its withdrawal follows the request, and nothing commits.

**Cause.** A request's lifetime of 5 s starts when a layout server reads it.

**Why it stays.** A token from the server's clock in each request would void the late one. But the primary could as well have decided the change just before its pause.
The command and the standby see the same messages in both cases, and in the second the primary has rightly given up its standby. So with or without that token, a standby must not be promoted after a `standby stop` of unknown outcome.
The manual now says that for interrupted commands too.
An independent tester (a model) has checked this argument by reading, and agrees. A further round of messages would only move the uncertainty to its last one, and requiring an answer from the standby would prevent giving up a lost one.
The token would still have a use: "lapses after 5 s" holds only from the time at which a server reads the request.

**Test.** The reproduction has this file's name.
