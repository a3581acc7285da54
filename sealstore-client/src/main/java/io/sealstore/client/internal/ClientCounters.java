package io.sealstore.client.internal;

import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;

/** Counts the rare paths of a {@link ClientCore}. */
final class ClientCounters {
  final Counter failovers;
  final Counter gatewayMoves;
  final Counter pingTimeouts;
  final Counter resentRequests;
  final Counter refusals;
  final Counter timeouts;
  final Counter throttledRequests;
  final Counter retries;
  final Counter validations;
  final Counter reusedReads;
  final Counter unknownOutcomes;

  ClientCounters(Metrics metrics) {
    failovers = metrics.getCounter("client_failovers", "Connections that left their gateway");
    gatewayMoves =
        metrics.getCounter("client_gateway_moves", "Connections that returned or were redirected");
    pingTimeouts = metrics.getCounter("client_ping_timeouts", "Pings that got no answer");
    resentRequests = metrics.getCounter("client_resent_requests", "Unanswered requests sent again");
    refusals = metrics.getCounter("client_refusals", "Refusals received");
    throttledRequests =
        metrics.getCounter("client_throttled_requests", "Transactions refused without a request");
    timeouts = metrics.getCounter("client_timeouts", "Requests whose deadline passed");
    retries = metrics.getCounter("client_retries", "Transaction attempts after the first");
    validations = metrics.getCounter("client_validations", "Attempts validated without a commit");
    reusedReads =
        metrics.getCounter(
            "client_reused_reads", "Attempts that read the client's own recent writes");
    unknownOutcomes = metrics.getCounter("client_unknown_outcomes", "Commits without a verdict");
  }
}
