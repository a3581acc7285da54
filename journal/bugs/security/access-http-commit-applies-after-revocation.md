# access-http-commit-applies-after-revocation

**Found by** an independent tester (a model), as were `feed-page-after-revocation` and `access-audit-omits-http-identity`, which have the same fix.

**How it showed.** An HTTP commit that waited for a reservation or a reader took effect seconds after `access revoke` had returned. A waiting request of the change feed got commits that were made after `access revoke --table`. The audit log had `identity=-` for HTTP puts that a quota refused.

**Cause.** The gateway checks a request when it arrives. HTTP requests of identities without grants arrived under the node's certificate, and so did each retry. Only a full revocation closed connections.

**Fix.** Every HTTP identity has its own delegated connection. Any change that takes something from an identity closes its connections. The gateway already drops the commits of a closed connection before it appends them, and cannot reply on it.
The client sends its requests again, and they are checked under the new rule. A denied resubmission ends with an unknown outcome.

**Cost.** One internal connection for each identity and HTTP thread, which lasts until the node stops. Only subscribers with the same identity share pages of the feed.

**Tests.** `dropsWaitingHttpCommitOfIdentityWithoutGrants`, `sendsNoLaterCommitToWaitingRequestOfFeed` and `namesIdentityOfHttpPutThatQuotaRefuses` in `RevocationTest`.
