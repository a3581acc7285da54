# java-prefix-and-range, client-prefix-unpaired-surrogate

**Found by** independent testers (models) of the clients.

**Symptom.** Two kinds of query selected, and so deleted, records that the caller had not named.

| Query | Selected | Cause |
|---|---|---|
| `withPrefix("row-01/").withRange("row-01/seat-03", "")` | Also rows 2 and 3 | Both methods replaced one pair of bounds. |
| A prefix that ends within a surrogate pair | Keys with `?` in that place | `String.getBytes` replaces an unpaired surrogate. |

**Fix.** `ScanQuery` keeps the prefix and the range apart, and selects their intersection. A second range still replaces the first, because a program may move a
cursor that way. Bounds, prefixes and fingerprints use `Key.encodeText`, which rejects an unpaired surrogate.

**Cost.** A program that used `withRange` to discard a prefix must start from `ofPartition` again.

**Tests.** `ScanQueryTest`.
