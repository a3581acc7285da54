# feed-trimmed-at-confirmed-position

**Found by** an independent tester (a model), once in eight runs on real processes. **Not reproduced.**

**Symptom.** A named feed returned `POSITION_TRIMMED` at the last position that its consumer had seen confirmed, and then recovered.

**Likely cause,** by reading. An acknowledgement that was reported as not applied could still take effect. The log after the confirmed position is then rightly trimmed, and reopening the feed continues from the stored one. A trim is permanent, so an overtaken feed would not have recovered.
`FeedRetention.updateHold` releases nothing after the stored position except by time or space. The jump of log time after an idle period was such a release, and now [waits for its warning](feeds-idle-cluster-gives-no-warning.md).

**Test.** None of its own. In random runs, `NamedFeedOwner` checks every refusal against the highest position that was sent.
