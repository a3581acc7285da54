package io.sealstore.transport;

import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;

/** The counters that a host and its peers share. */
final class TransportCounters {
  final Counter sentMessages;
  final Counter sentBytes;
  final Counter socketWrites;
  final Counter outputOverflows;
  final Counter receivedMessages;
  final Counter deniedMessages;
  final Counter protocolErrors;
  final Counter refusedConnections;
  final Counter eventBatches;

  TransportCounters(Metrics metrics) {
    sentMessages = metrics.getCounter("transport_sent_messages", "Messages queued for a socket");
    sentBytes = metrics.getCounter("transport_sent_bytes", "Bytes passed to sockets");
    socketWrites = metrics.getCounter("transport_socket_writes", "Buffers passed to sockets");
    outputOverflows =
        metrics.getCounter("transport_output_overflows", "Connections closed at an output limit");
    receivedMessages = metrics.getCounter("transport_received_messages", "Messages delivered");
    deniedMessages = metrics.getCounter("transport_denied_messages", "Messages without permission");
    protocolErrors =
        metrics.getCounter("transport_protocol_errors", "Connections closed for invalid input");
    refusedConnections =
        metrics.getCounter("transport_refused_connections", "Connections beyond the limit");
    eventBatches = metrics.getCounter("transport_event_batches", "Batches of events");
  }
}
