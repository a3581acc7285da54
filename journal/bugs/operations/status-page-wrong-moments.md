# status-page-wrong-moments

**Found by** an independent tester (a model). These are four faults of the status page, each with a test in `StatusPageTest`.

| Symptom | Cause | Test |
|---|---|---|
| "No epoch yet" while a layout server restarts | The page takes an empty history for a cluster without an epoch. | `showsMissingEpochHistoryAsUnknown` |
| The page of a paused node stays green for over 8 s | Only the timeout of the fetch changes the state. | `showsNoHealthyStateWhileServingNodeIsSilent` |
| Keys that differ in spaces look alike, and U+202E reverses the rest | Keys enter their cells unescaped. | `escapesInvisibleCharactersOfKeys` |
| Hot keys time out while a reader and a layout server are paused | `LogInspector.fetchHotKeys` waits for all layout servers and then for all readers. That took 10.2 s, and the page waits 8 s. | `answersHotKeysWithinTimeoutOfPageWhileReaderAndLayoutServerArePaused` |

The first three tests replace the page's `fetch`, because the real moments are too short to meet reliably. A paused reader alone stayed within the page's timeout.

**Fix.** The page shows "No epoch yet" only for epoch 0, turns to "Unknown" after 3 s without an answer, and escapes invisible characters. The node waits 2 s
for each round of the hot keys' requests. Waiting only for a majority and one reader per shard was not built, because the inspector does not know the readers' buckets.

**Cost.** A key whose readers all need over 2 s is shown as its hash.
