package io.sealstore.client;

import java.util.List;
import java.util.Optional;

/**
 * The result of a scan of counters.
 *
 * @param counters the selected counters in the query's order
 * @param nextQuery the query for the rest of the range, unless this page completes it
 */
public record CounterPage(List<CounterValue> counters, Optional<ScanQuery> nextQuery) {}
