package io.sealstore.transaction.store;

import io.sealstore.protocol.transaction.Row;
import java.util.List;

/** The rows of a scan, and whether its range has more. */
public record ScanResult(List<Row> rows, boolean hasMore) {}
