# Pipelined requests with many headers exhausted a gateway's heap

**Reports.** http-pipelined-input-out-of-memory. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** 3,500 connections each sent a slow read and eight requests with 1,900 empty headers. A gateway with a 2 GiB heap
ended with `OutOfMemoryError`.

**Cause.** The connection stopped reading at pipelined input, but the codec still decoded all that it had read, and a header of 4
bytes becomes several objects. No budget counted them.

**Fix.** `RequestDecoder` decodes only while the connection expects input, so pipelined requests stay bytes. It refuses more than
100 headers, which bounds the one decoded request of each connection.

**Cost.** A request with more than 100 headers gets 400.

**Tests.** `RequestDecoderTest`; `HttpListenerTest.limitsHeaderCount` and `answersEachOfManyPipelinedRequests`.

**Alternatives.** Closing a connection with many deferred requests would break clients that pipeline legitimately. A limit on
headers alone would leave thousands of tiny decoded requests per connection.
