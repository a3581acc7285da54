package io.sealstore.transaction.format;

import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.TransactionRecord;

/**
 * A record as a gateway presents it to the sequencer's filter.
 *
 * @param isResubmission whether a copy may already be in the log, so the filter must pass it
 */
public record Submission(
    TransactionRecord transaction,
    boolean isResubmission,
    Priority priority,
    Contention contention) {}
