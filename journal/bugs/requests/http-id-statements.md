# http-id-statements

**Found by** an independent tester (a model) of the manual. No release had these sentences, and no request applied twice.

| The manual said | What happens | Why the text changed instead of the code |
|---|---|---|
| A 409 cancels every earlier id with its key. | It cancels those that were fetched before the repeat's own id. | A repeat follows the first request, so that suffices. If a cancelled id fenced again, two callers would cancel each other's new ids in turn. |
| Every copy gets the same failed condition. | A copy that arrives after the condition has become true gets `conflict`. | The log keeps only the cancellation. Both answers are a final 409. |

**Test.** `RepeatScenarioTest.cancelsOnlyIdsThatPrecedeRefusal` and `appendsOnlyFenceAndCancellationForFailedConditionWithId` show the behavior.
