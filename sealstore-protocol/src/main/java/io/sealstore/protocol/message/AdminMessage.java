package io.sealstore.protocol.message;

import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.runtime.Metrics;
import java.util.List;

/** Between an operator's tool and any node. Wire ids 160 to 219. */
public sealed interface AdminMessage extends Message {
  /** Returns the id that pairs a request with its reply. */
  long requestId();

  /** Asks a node for its metrics. */
  @WireId(160)
  record MetricsRequest(long requestId) implements AdminMessage {}

  /** The current value of each metric of {@code node}. */
  @WireId(161)
  record MetricsReply(long requestId, Member node, List<Metrics.Sample> samples)
      implements AdminMessage {}

  /** The request failed for the reason in {@code detail}. */
  @WireId(162)
  record AdminFailure(long requestId, String detail) implements AdminMessage {}
}
