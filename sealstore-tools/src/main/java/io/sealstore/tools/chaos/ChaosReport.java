package io.sealstore.tools.chaos;

import static java.util.stream.Collectors.joining;

import io.sealstore.checker.history.Operation;
import io.sealstore.tools.chaos.ChaosResult.Round;
import io.sealstore.tools.local.LocalTopology;
import java.util.List;
import java.util.Locale;

/** Formats the result of a chaos run as one self-contained HTML page. */
final class ChaosReport {
  @SuppressWarnings("InlineFormatString") // The page would hide the logic of its caller.
  private static final String PAGE =
      """
      <!DOCTYPE html>
      <html lang="en"><meta charset="utf-8"><title>Sealstore chaos report</title>
      <style>
      body { font: 15px system-ui, sans-serif; color: #222; max-width: 1200px; margin: 2em auto }
      pre { background: #f5f5f5; padding: 1em; white-space: pre-wrap }
      table { border-collapse: collapse }
      th, td { border-bottom: 1px solid #ddd; padding: 4px 12px; text-align: right }
      th:nth-child(3), td:nth-child(3) { text-align: left }
      small { color: #666 }
      path { fill: none; stroke-width: 1.4 }
      path.grid { stroke: #0002; stroke-width: 1 }
      path.throughput, path.median { stroke: #1f5fbf }
      path.p99 { stroke: #b45309 }
      tspan.median, circle.median { fill: #1f5fbf }
      tspan.p99, circle.p99 { fill: #b45309 }
      .fault { fill: #f9d5d3; background: #f9d5d3 }
      .recovery { fill: #fdf0c2; background: #fdf0c2 }
      </style>
      <h1>Chaos run: %s</h1>
      <p>To repeat this run: <code>%s</code></p>
      <pre>%s</pre>
      <p>Each numbered round has <span class="fault">active faults</span>, then a
      <span class="recovery">recovery</span> until every node is up and fully replicated.</p>
      %s
      <table>
      <tr><th>Round<th>Start (s)<th>Faults<th>Longest commit gap (ms)<th>Recovery (ms)<th>Epoch
      %s</table>
      </html>
      """;

  private ChaosReport() {}

  static String formatReport(
      ChaosRun.Settings settings, ChaosResult result, List<Operation> history) {
    long endNanos =
        history.stream()
            .filter(operation -> operation.client() >= 0)
            .mapToLong(Operation::invokeNanos)
            .max()
            .orElse(0);
    var timeline = new Timeline(history, endNanos);
    List<Round> rounds = result.rounds();
    var rows = new StringBuilder();
    for (int index = 0; index < rounds.size(); index++) {
      long nextNanos = index + 1 < rounds.size() ? rounds.get(index + 1).startNanos() : endNanos;
      Round round = rounds.get(index);
      rows.append(
          formatRow(index + 1, round, timeline.findLongestGap(round.startNanos(), nextNanos)));
    }
    return PAGE.formatted(
        result.isValid() ? "passed" : "FAILED",
        formatSettings(settings),
        escapeText(result.formatSummary()),
        TimelinePlot.formatPlot(timeline, rounds),
        rows);
  }

  private static String formatSettings(ChaosRun.Settings settings) {
    LocalTopology topology = settings.topology();
    return "sealstore chaos --seed %d --duration %d --faults %s --onsale-rate %d --tolerance %d --stripes %d --spares %d --shards %d --clients %d --rate %d --bind-interval-micros %d"
        .formatted(
            settings.load().seed(),
            settings.duration().toSeconds(),
            settings.kinds().stream()
                .map(kind -> kind.name().toLowerCase(Locale.ROOT))
                .collect(joining(",")),
            settings.onsaleRate(),
            topology.tolerance(),
            topology.stripeCount(),
            topology.spareCount(),
            topology.shardCount(),
            settings.load().clientCount(),
            settings.load().rate(),
            settings.bindIntervalMicros());
  }

  private static String formatRow(int number, Round round, long gapNanos) {
    boolean isRecovered = round.recoveryNanos() != 0;
    return String.format(
        Locale.ROOT,
        "<tr><td>%d<td>%.1f<td>%s%s%s<td>%d<td>%s<td>%s%n",
        number,
        round.startNanos() / 1e9,
        round.faults().stream().map(Fault::toString).collect(joining(", ")),
        round.hasCheckpoint() ? ", during a checkpoint" : "",
        round.details().stream()
            .map(detail -> "<br><small>" + escapeText(detail) + "</small>")
            .collect(joining()),
        gapNanos / 1_000_000,
        isRecovered ? (round.recoveryNanos() - round.healNanos()) / 1_000_000 : "none",
        isRecovered ? round.epoch() : "");
  }

  private static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
