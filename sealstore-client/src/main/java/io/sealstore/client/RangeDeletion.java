package io.sealstore.client;

import java.util.Optional;

/**
 * The result of {@link Transaction#deleteRange}.
 *
 * @param deletedCount the number of records that the range held
 * @param nextQuery if the query's limit was reached, the query for the rest of the range
 */
public record RangeDeletion(int deletedCount, Optional<ScanQuery> nextQuery) {}
