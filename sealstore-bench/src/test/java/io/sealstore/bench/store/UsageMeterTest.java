package io.sealstore.bench.store;

import static io.sealstore.bench.store.Store.Usage.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.bench.store.Store.Usage;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.runtime.Metrics;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageMeterTest {
  private final List<MetricsReply> start =
      List.of(createReply("a", 1, 1, 100), createReply("b", 1, 1, 100));

  @Test
  void reportsUnknownUsageAfterAllReadersRestarted() {
    List<MetricsReply> end = List.of(createReply("a", 2, 1, 300), createReply("b", 2, 1, 300));

    assertThat(UsageMeter.computeUsage(start, end)).isEqualTo(new Usage(UNKNOWN, UNKNOWN));
  }

  @Test
  void ignoresRecordsOfReaderThatReloaded() {
    List<MetricsReply> end = List.of(createReply("a", 1, 1, 300), createReply("b", 1, 2, 400));

    assertThat(UsageMeter.computeUsage(start, end)).isEqualTo(new Usage(500, 200));
  }

  /** A record takes one microsecond. */
  private static MetricsReply createReply(
      String nodeId, long incarnation, long restoreCount, long recordCount) {
    var metrics = new Metrics();
    metrics.setGauge("reader_serving", "", () -> 1);
    metrics.getCounter("restore_starts", "").add(restoreCount);
    metrics.getCounter("replay_records", "").add(recordCount);
    metrics.getCounter("process_cpu_micros", "").add(recordCount);
    return new MetricsReply(
        1, new Member(nodeId, incarnation), "", metrics.collectSamples(), List.of());
  }
}
