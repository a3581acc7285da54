package io.sealstore.transaction.store;

import io.sealstore.protocol.transaction.Row;
import java.util.List;

/** The rows of a scan. If {@code hasMore}, its range may continue after {@code lastSortKey}. */
public record ScanResult(List<Row> rows, long sizeBytes, boolean hasMore, byte[] lastSortKey) {}
