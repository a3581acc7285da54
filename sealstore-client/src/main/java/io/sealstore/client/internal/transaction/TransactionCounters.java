package io.sealstore.client.internal.transaction;

import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;

/** Counts the rare paths of transactions. */
final class TransactionCounters {
  final Counter retries;
  final Counter validations;
  final Counter reusedReads;
  final Counter unknownOutcomes;

  TransactionCounters(Metrics metrics) {
    retries = metrics.getCounter("client_retries", "Transaction attempts after the first");
    validations = metrics.getCounter("client_validations", "Attempts validated without a commit");
    reusedReads =
        metrics.getCounter(
            "client_reused_reads", "Attempts that read the client's own recent writes");
    unknownOutcomes = metrics.getCounter("client_unknown_outcomes", "Commits without a verdict");
  }
}
