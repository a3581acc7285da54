package io.sealstore.client;

import java.util.List;
import java.util.Optional;

/**
 * The result of a scan.
 *
 * @param records the selected records in the query's order
 * @param nextQuery if the limit was reached, the query for the rest of the range, which can turn
 *     out to be empty. It can be used in the same transaction or in another.
 */
public record ScanPage(List<VersionedRecord> records, Optional<ScanQuery> nextQuery) {}
