package io.sealstore.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Decides whether clients should leave this gateway. While it is impaired it asks other gateways,
 * because in a failover all are, and the handshakes of every client would then cost far more than
 * the failover. Durations are counted in checks, which a pause of this process cannot skew. See
 * journal/gateway-failover.md.
 */
final class GatewayHealth {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long IMPAIRED_STALL_NANOS = MILLISECONDS.toNanos(200);
  private static final long UNREADY_STALL_NANOS = MILLISECONDS.toNanos(750);

  /** The other gateways have this long to notice the same fault and to answer. */
  private static final int MIN_IMPAIRED_CHECK_COUNT = 3;

  /** A longer stall is no failover. It may be a partition, with working gateways beyond it. */
  private static final int MAX_SHARED_CHECK_COUNT = 20;

  /** Gateways do not all recover from a failover at the same moment. */
  private static final int REPORT_VALIDITY_CHECK_COUNT = 4;

  private final NodeContext context;
  private final Environment environment;
  private final NodeHealth health;
  private final ReaderPool readers;
  private final LongSupplier stallNanos;
  private final OnDemandTimer timer;
  private final Counter sharedCount;

  /** The newest answer of each gateway since the last check, to any ping. */
  private final Map<Peer, Pong> pongsBySender = new HashMap<>();

  private int impairedCheckCount;
  private int lastSharedCheck;
  private boolean hasWorkingMajority;

  /** The consecutive checks at which most of the compared gateways had not answered. */
  private int isolatedCheckCount;

  /** {@code stallNanos} returns how long commits or read barriers have had no answer. */
  GatewayHealth(NodeContext context, ReaderPool readers, LongSupplier stallNanos) {
    this.context = context;
    this.environment = context.environment();
    this.health = context.health();
    this.readers = readers;
    this.stallNanos = stallNanos;
    this.timer = new OnDemandTimer(environment, this::checkHealth);
    this.sharedCount =
        environment
            .getMetrics()
            .getCounter("gateway_shared_stalls", "Checks that found most gateways impaired");
    environment.addMessageHandler(Pong.class, pongsBySender::put);
  }

  /** Checks periodically until the gateway has recovered. */
  void startChecksIfImpaired() {
    if (impairedCheckCount == 0 && isImpaired()) {
      timer.arm(CHECK_INTERVAL_NANOS);
    }
  }

  boolean isReady() {
    return !health.isStopping && hasNoFault(UNREADY_STALL_NANOS);
  }

  boolean isImpaired() {
    return !hasNoFault(IMPAIRED_STALL_NANOS);
  }

  boolean shouldKeepClients() {
    return isReady()
        || (!health.isStopping && (impairedCheckCount < MIN_IMPAIRED_CHECK_COUNT || isShared()));
  }

  /** A connection whose other requests are answered sends no ping, so only a refusal moves it. */
  boolean shouldRefuseRequests() {
    return (hasWorkingMajority || isIsolated())
        && stallNanos.getAsLong() >= UNREADY_STALL_NANOS
        && !shouldKeepClients();
  }

  /** While the readers answer, the silent gateways may be down, and clients have no other. */
  private boolean isIsolated() {
    return isolatedCheckCount >= MIN_IMPAIRED_CHECK_COUNT && !readers.hasReaderForEveryShard();
  }

  private boolean isShared() {
    return lastSharedCheck > 0
        && impairedCheckCount <= lastSharedCheck + REPORT_VALIDITY_CHECK_COUNT
        && impairedCheckCount <= MAX_SHARED_CHECK_COUNT;
  }

  private boolean hasNoFault(long maxStallNanos) {
    return readers.hasReaderForEveryShard()
        && Math.max(health.sequencerSilenceNanos, stallNanos.getAsLong()) < maxStallNanos;
  }

  private void checkHealth() {
    if (isImpaired()) {
      impairedCheckCount++;
      timer.arm(CHECK_INTERVAL_NANOS);
      List<String> gatewayIds = ClientRedirector.listComparedGatewayIds(context);
      comparePongs(gatewayIds.size());
      for (String gatewayId : gatewayIds) {
        environment.getPeer(gatewayId).send(new Ping(environment.createRequestId()));
      }
    } else {
      impairedCheckCount = 0;
      lastSharedCheck = 0;
      hasWorkingMajority = false;
      isolatedCheckCount = 0;
    }
    pongsBySender.clear();
  }

  /**
   * A gateway that does not answer is no evidence of a shared fault: it may be beyond a partition.
   */
  private void comparePongs(int pingCount) {
    long workingCount = pongsBySender.values().stream().filter(Pong::hasSpareCapacity).count();
    long impairedCount = pongsBySender.size() - workingCount;
    if (impairedCount > 0 && 2 * impairedCount >= pingCount) {
      sharedCount.increment();
      lastSharedCheck = impairedCheckCount;
    }
    hasWorkingMajority = workingCount > impairedCount;
    isolatedCheckCount = 2 * pongsBySender.size() < pingCount ? isolatedCheckCount + 1 : 0;
  }
}
