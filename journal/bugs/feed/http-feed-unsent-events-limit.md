# One large commit took 40 times the limit on unsent events

**Reports.** http-feed-unsent-events-limit. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** With 250 subscribers, a commit of 8 MB grew the gateway by 1.3 GiB outside its heap, against a limit of 32 MiB, and a
quarter of the subscribers were closed although they read.

**Cause.** Netty copied the shared page into a direct buffer for each connection. The budget subtracted a dropped stream's bytes
at once, but closed it in a later task, after all copies were made. It also counted a shared page once per subscriber, and ordered
the streams by the start of their write.

**Fix.** A stream writes 64 KiB at a time. Only `StreamBudget` refers to the page, so dropping a stream frees it at once. A shared
page counts once, and streams are dropped in the order of their last progress.

**Cost.** A write for each 64 KiB, and a chunk of that size per subscriber beyond the budget: at most 16 MiB.

**Tests.** `HttpListenerTest.countsSharedEventsOnceAndSendsThemToEverySubscriber`.

**Alternatives.** A shared direct buffer would not help with TLS, which encrypts a copy for each connection.
