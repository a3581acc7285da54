package io.sealstore.client;

import io.sealstore.Position;
import java.util.List;

/**
 * All writes that one transaction made to the selected tables, at least one. A feed can resume
 * after {@code position}.
 */
public record CommittedTransaction(Position position, List<Change> changes) {}
