# A committed HTTP transaction was answered with `not_applied`

**Reports.** http-stored-result-not-applied. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** While waiting bodies filled the HTTP buffers, 20 to 30 of 450 payments with a `storedResult` of 20,000 bytes got 503
`not_applied`, although their records existed.

**Cause.** `HttpConnection.sendResponse` replaced every response above 16 KiB that did not fit the budget, after the handler had
run. It assumed that the response to a commit is small, but that repeats the stored result.

**Fix.** The successful response of a route that can write is charged to the budget and never replaced.

A review also suspected `HttpFailure.fromThrowable`, which answered `not_applied` for any `IllegalArgumentException` or
`IOException`. Reading found no path that throws either after a commit is sent, but nothing excluded one. Now an `IOException` of
a route that can write, and any exception while the response to a committed write is built, give 500 with the outcome `unknown`.
An `IllegalArgumentException` of the client library stays `not_applied`, because the library's contract is to throw it only before
it sends.

**Cost.** The budget can be exceeded by one stored result per connection: at most 128 KiB in JSON, of the 256 KiB that the
connection limit allows for each.

**Tests.** `HttpListenerTest.neverReplacesResponseOfWriteWhileBuffersAreFull` and `reportsUnknownOutcomeAfterIoExceptionOfWrite`;
`CommitHandlerTest.reportsUnknownOutcomeOfFailureAfterCommit`.

**Alternatives.** Keeping the request's reservation for the response is not enough: the repeat of a commit can be small and still
return a large stored result.
