package io.sealstore.http.monitoring;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot.InfoDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sealstore.http.server.Response;
import io.sealstore.protocol.message.AdminMessage.TableSizesReply;
import io.sealstore.protocol.runtime.LatencyHistogram;
import io.sealstore.protocol.runtime.Metrics.Sample;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.transport.security.ClusterSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/** Converts samples to the Prometheus text format. */
final class PrometheusFormat {
  /** Bounds the series of a reader, and the rows of the status page. */
  static final int MAX_TABLE_COUNT = 100;

  private static final String PREFIX = "sealstore_";
  private static final String COUNTER_SUFFIX = "_total";
  private static final double NANOS_PER_SECOND = 1e9;

  private PrometheusFormat() {}

  static Response createResponse(
      String version,
      List<Sample> samples,
      List<LatencyHistogram.Snapshot> histograms,
      List<MetricSnapshot> tableMetrics) {
    var snapshots = MetricSnapshots.builder();
    tableMetrics.forEach(snapshots::metricSnapshot);
    snapshots.metricSnapshot(convertVersion(version));
    samples.forEach(sample -> snapshots.metricSnapshot(convertSample(sample)));
    histograms.forEach(histogram -> snapshots.metricSnapshot(convertHistogram(histogram)));
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, snapshots.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray(), null);
  }

  /** Returns a reader's metrics of its largest tables. */
  static List<MetricSnapshot> convertTables(TableSizesReply reply, ClusterSettings settings) {
    var records =
        GaugeSnapshot.builder().name(PREFIX + "table_records").help("Records and counters");
    var sizes = GaugeSnapshot.builder().name(PREFIX + "table_size_bytes").help("Keys and values");
    var quotas =
        GaugeSnapshot.builder().name(PREFIX + "table_quota_bytes").help("Quota of all shards");
    for (TableSize table : reply.tables().stream().limit(MAX_TABLE_COUNT).toList()) {
      Labels labels = Labels.of("table", table.name(), "shard", Integer.toString(reply.shard()));
      records.dataPoint(createPoint(labels, table.recordCount()));
      sizes.dataPoint(createPoint(labels, table.sizeBytes()));
    }
    settings
        .quotaBytesByPattern()
        .forEach(
            (pattern, bytes) -> quotas.dataPoint(createPoint(Labels.of("table", pattern), bytes)));
    return List.of(records.build(), sizes.build(), quotas.build());
  }

  private static GaugeDataPointSnapshot createPoint(Labels labels, long value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value((double) value).build();
  }

  /** Returns the upper bound of each bucket of a histogram but the last, which has none. */
  static List<Double> getBoundsSeconds() {
    return Arrays.stream(LatencyHistogram.getBoundsNanos())
        .mapToObj(nanos -> nanos / NANOS_PER_SECOND)
        .toList();
  }

  private static MetricSnapshot convertVersion(String version) {
    return InfoSnapshot.builder()
        .name(PREFIX + "build")
        .help("The version that this node runs")
        .dataPoint(new InfoDataPointSnapshot(Labels.of("version", version)))
        .build();
  }

  private static MetricSnapshot convertSample(Sample sample) {
    String name = PREFIX + sample.name();
    double value = (double) sample.value();
    if (name.endsWith(COUNTER_SUFFIX)) {
      return CounterSnapshot.builder()
          .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
          .help(sample.description())
          .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
          .build();
    }
    return GaugeSnapshot.builder()
        .name(name)
        .help(sample.description())
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static MetricSnapshot convertHistogram(LatencyHistogram.Snapshot histogram) {
    var buckets = ClassicHistogramBuckets.builder();
    List<Double> bounds = getBoundsSeconds();
    for (int index = 0; index < histogram.counts().length; index++) {
      double bound = index < bounds.size() ? bounds.get(index) : Double.POSITIVE_INFINITY;
      buckets.bucket(bound, histogram.counts()[index]);
    }
    return HistogramSnapshot.builder()
        .name(PREFIX + histogram.name() + "_seconds")
        .help(histogram.description())
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(buckets.build())
                .sum(histogram.sumMicros() / 1e6)
                .build())
        .build();
  }
}
