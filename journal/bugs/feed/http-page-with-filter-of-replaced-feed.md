# http-page-with-filter-of-replaced-feed

**Found by** an independent tester (a model), by reading the code. It was not reproduced on real processes. **Fixed** before the release.

**Symptom.** A named feed is deleted and created with more tables during a `/v1/read-feed`. The page has the old filter, but can end above the new feed's start.
Its acknowledgement then moves the new feed past changes of the added tables, without an error. Python and TypeScript use this path. Java and the command line acknowledge by definition, so theirs is refused.

**Cause.** The handler looked the feed up only before the page, and an HTTP acknowledgement has only the feed's name.

**Fix.** The handler looks the feed up again after the page, and repeats the read if the definition differs. That lookup follows a barrier, so a feed that is created later starts above the page's end,
and the acknowledgement cannot move it. It costs two more key reads per page.
A token of the definition in both requests was rejected, because a client that omits it keeps the bug. So was ending the page at the first lookup's snapshot, because a read could then not wait at the end of the log.

**Test.** `FeedHandlerTest.usesFilterOfFeedThatIsRecreatedDuringRead`.
