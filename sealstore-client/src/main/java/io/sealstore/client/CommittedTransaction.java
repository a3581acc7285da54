package io.sealstore.client;

import io.sealstore.Position;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * All writes that one transaction made to the selected tables, at least one. A feed can resume
 * after {@code position}.
 *
 * @param commitTime the cluster's time when a gateway sent the commit to the log, so the times of
 *     adjacent commits need not ascend. A commit by version 0.1 has none.
 */
public record CommittedTransaction(
    Position position, List<Change> changes, Optional<Instant> commitTime) {}
