# Retrying subscribers stopped a gateway's feed

Report: stress-feed-livelock, by an independent tester (a model) of stress.

**How it showed.** 200 subscribers resumed before one commit of 8 MB. The gateway read it 1,900 times in 150 s, and none of them passed it.

**Cause.** Reads of the feed waited in a queue without a deadline. Once it was longer than the client's resend timeout, every reply was to a request that had been given up.

**Fix.** A read that has waited 1 s is refused as `OVERLOADED`. The timeout of an active read now counts from its last fetched part: on a slow link, 16 reads
of a large commit would otherwise all time out together.

**Cost.** Beyond what the storage nodes' links carry, subscribers are refused instead of queued.

**Test.** `GatewayTest.refusesFeedReadsThatWaitBehindOthers`.
