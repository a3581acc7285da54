package io.sealstore.transaction.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.LogRateLimiter;
import io.sealstore.protocol.runtime.Metrics.Counter;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs slow requests with their stages and the caller's trace id, at a limited rate. */
final class SlowRequestLog {
  static final long THRESHOLD_NANOS = MILLISECONDS.toNanos(100);

  private static final Logger LOG = LoggerFactory.getLogger(SlowRequestLog.class);

  private final Environment environment;
  private final Counter slowCount;

  // Somebody will search for a trace id, so requests without one must not displace it.
  private final LogRateLimiter tracedLimiter = new LogRateLimiter(/* maxCountPerSecond= */ 10);
  private final LogRateLimiter untracedLimiter = new LogRateLimiter(/* maxCountPerSecond= */ 1);

  SlowRequestLog(Environment environment) {
    this.environment = environment;
    this.slowCount =
        environment
            .getMetrics()
            .getCounter("gateway_slow_requests", "Requests that took 100 ms or more");
  }

  long getNowNanos() {
    return environment.getEventNanoTime();
  }

  void recordRequest(
      ClientCall call,
      long durationNanos,
      @Nullable Map<RequestStage, Long> nanosByStage,
      @Nullable String traceId,
      ClientMessage reply) {
    slowCount.increment();
    long suppressedCount =
        (traceId == null ? untracedLimiter : tracedLimiter).admitMessage(getNowNanos());
    if (suppressedCount < 0) {
      return;
    }
    var stages = new StringJoiner(", ", "[", "]");
    if (nanosByStage != null) {
      nanosByStage.forEach((stage, nanos) ->
          stages.add(stage.name().toLowerCase(Locale.ROOT) + "=" + NANOSECONDS.toMillis(nanos)));
    }
    LOG.info(
        "Slow request kind={} traceId={} durationMillis={} stageMillis={} result={} connection={} suppressedCount={}",
        call.kind(),
        Objects.requireNonNullElse(traceId, "-"),
        NANOSECONDS.toMillis(durationNanos),
        stages,
        describeReply(reply),
        call.session().client,
        suppressedCount);
  }

  /** Names no key and no value. */
  private static String describeReply(ClientMessage reply) {
    return switch (reply) {
      case CommitReply commit ->
          commit.outcome().verdict() + " position=" + commit.outcome().position();
      case Refusal refusal -> refusal.reason().name();
      default -> "OK";
    };
  }
}
