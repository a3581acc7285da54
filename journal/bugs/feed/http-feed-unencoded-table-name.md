# The feed skipped a table whose name was not escaped

**Reports.** http-feed-unencoded-table-name. Found by an independent tester (a model) of the Python client and the HTTP API.

**Symptom.** `curl` with `table=plätze` got 200, no events, and progress ids above the table's commits.

**Cause.** Each unescaped byte of the query became one character, and an invalid escape a replacement character, so the feed
selected another table.

**Fix.** A parameter's bytes, escaped or not, are decoded strictly as UTF-8. Invalid ones get 400.

**Cost.** None.

**Tests.** `HttpListenerTest.decodesQueryParameterAsUtf8`.
