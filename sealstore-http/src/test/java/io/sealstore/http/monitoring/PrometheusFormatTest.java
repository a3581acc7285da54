package io.sealstore.http.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.http.server.Response;
import io.sealstore.protocol.runtime.LatencyHistogram;
import io.sealstore.protocol.runtime.Metrics;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrometheusFormatTest {
  @Test
  void writesCountersGaugesAndCumulativeHistograms() {
    var metrics = new Metrics();
    metrics.getCounter("commits", "Commits").add(7);
    metrics.setGauge("lag", "Lag", () -> 3);
    LatencyHistogram histogram = metrics.getHistogram("latency", "Latency");
    histogram.recordDuration(1_000_000, 2);
    histogram.recordDuration(1_000_001, 1);
    histogram.recordDuration(60_000_000_000L, 1);

    Response response =
        PrometheusFormat.createResponse(
            "1.2.3+abc", metrics.collectSamples(), metrics.collectHistograms(), List.of());

    assertThat(new String(response.body(), UTF_8).lines())
        .contains(
            "# TYPE sealstore_commits_total counter",
            "sealstore_commits_total 7.0",
            "sealstore_build_info{version=\"1.2.3+abc\"} 1",
            "# TYPE sealstore_lag gauge",
            "sealstore_lag 3.0",
            "sealstore_latency_seconds_bucket{le=\"0.001\"} 2",
            "sealstore_latency_seconds_bucket{le=\"10.0\"} 3",
            "sealstore_latency_seconds_bucket{le=\"+Inf\"} 4",
            "sealstore_latency_seconds_sum 60.003");
  }
}
