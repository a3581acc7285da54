package io.sealstore.tools.chaos;

import io.sealstore.tools.chaos.ChaosResult.Round;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Draws throughput above latency in SVG, on one time axis on which the rounds are marked. */
final class TimelinePlot {
  private static final int WIDTH = 1200;
  private static final int LEFT = 70;
  private static final int PLOT_WIDTH = WIDTH - LEFT - 20;
  private static final int PANEL_HEIGHT = 200;
  private static final int THROUGHPUT_TOP = 50;
  private static final int LATENCY_TOP = THROUGHPUT_TOP + PANEL_HEIGHT + 50;
  private static final int BOTTOM = LATENCY_TOP + PANEL_HEIGHT;

  /** The latency axis is logarithmic, from 1 ms to 10 s. */
  private static final int DECADE_COUNT = 4;

  private final Timeline timeline;
  private final double endNanos;
  private final StringBuilder svg = new StringBuilder();

  private TimelinePlot(Timeline timeline) {
    this.timeline = timeline;
    this.endNanos = (double) timeline.intervalNanos * timeline.latencyNanos.length;
  }

  static String formatPlot(Timeline timeline, List<Round> rounds) {
    var plot = new TimelinePlot(timeline);
    plot.appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-size='13'>",
        WIDTH, BOTTOM + 45);
    for (int index = 0; index < rounds.size(); index++) {
      plot.drawRound(index + 1, rounds.get(index));
    }
    plot.drawTimeAxis();
    plot.drawThroughput();
    plot.drawLatency();
    return plot.svg.append("</svg>").toString();
  }

  private void drawRound(int number, Round round) {
    double startX = getX(round.startNanos());
    double healX = getX(round.healNanos());
    double recoveryX = round.recoveryNanos() == 0 ? LEFT + PLOT_WIDTH : getX(round.recoveryNanos());
    String band =
        "<rect class='%s' x='%.1f' y='%d' width='%.1f' height='%d'><title>%s</title></rect>";
    for (int top : new int[] {THROUGHPUT_TOP, LATENCY_TOP}) {
      appendElement(band, "fault", startX, top, healX - startX, PANEL_HEIGHT, round.faults());
      appendElement(band, "recovery", healX, top, recoveryX - healX, PANEL_HEIGHT, "recovery");
    }
    drawText((startX + healX) / 2, THROUGHPUT_TOP - 6, "middle", Integer.toString(number));
  }

  private void drawTimeAxis() {
    long stepSeconds = selectStep(endNanos / 1e9 / 12);
    for (long seconds = 0; seconds * 1e9 <= endNanos; seconds += stepSeconds) {
      drawText(getX(seconds * 1_000_000_000), BOTTOM + 18, "middle", Long.toString(seconds));
    }
    drawText(LEFT + PLOT_WIDTH / 2.0, BOTTOM + 38, "middle", "Time (s)");
  }

  private void drawThroughput() {
    ToDoubleFunction<long[]> getRate = latencies -> latencies.length * 1e9 / timeline.intervalNanos;
    double maxRate = Arrays.stream(timeline.latencyNanos).mapToDouble(getRate).max().orElse(0);
    long step = selectStep(maxRate / 5);
    long stepCount = Math.max(1, (long) Math.ceil(maxRate / step));
    drawText(LEFT, THROUGHPUT_TOP - 28, "start", "Commits per second");
    for (long index = 0; index <= stepCount; index++) {
      drawGridLine(THROUGHPUT_TOP, (double) index / stepCount, Long.toString(index * step));
    }
    drawSeries(
        "throughput",
        THROUGHPUT_TOP,
        latencies -> getRate.applyAsDouble(latencies) / (step * stepCount));
  }

  private void drawLatency() {
    drawText(
        LEFT,
        LATENCY_TOP - 12,
        "start",
        "Latency of commits, with retries (ms): <tspan class='median'>median</tspan> and"
            + " <tspan class='p99'>99th percentile</tspan>");
    for (int decade = 0; decade <= DECADE_COUNT; decade++) {
      drawGridLine(
          LATENCY_TOP, (double) decade / DECADE_COUNT, Long.toString((long) Math.pow(10, decade)));
    }
    drawSeries("p99", LATENCY_TOP, latencies -> scaleLatency(latencies, 0.99));
    drawSeries("median", LATENCY_TOP, latencies -> scaleLatency(latencies, 0.5));
  }

  private static double scaleLatency(long[] latencyNanos, double quantile) {
    return latencyNanos.length == 0
        ? Double.NaN
        : Math.log10(latencyNanos[(int) (quantile * latencyNanos.length)] / 1e6) / DECADE_COUNT;
  }

  /**
   * {@code getHeight} returns a fraction of the panel, or NaN for a gap in the line. A point
   * between two gaps becomes a circle, since it has no line.
   */
  private void drawSeries(String styleClass, int top, ToDoubleFunction<long[]> getHeight) {
    double[] heights = Arrays.stream(timeline.latencyNanos).mapToDouble(getHeight).toArray();
    IntPredicate hasPoint =
        interval -> interval >= 0 && interval < heights.length && !Double.isNaN(heights[interval]);
    var path = new StringBuilder();
    for (int interval : IntStream.range(0, heights.length).filter(hasPoint).toArray()) {
      double x = getX(interval * timeline.intervalNanos + timeline.intervalNanos / 2);
      double y = getY(top, heights[interval]);
      path.append(
          String.format(Locale.ROOT, "%s%.1f %.1f", hasPoint.test(interval - 1) ? "L" : "M", x, y));
      if (!hasPoint.test(interval - 1) && !hasPoint.test(interval + 1)) {
        appendElement("<circle class='%s' cx='%.1f' cy='%.1f' r='2'/>", styleClass, x, y);
      }
    }
    appendElement("<path class='%s' d='%s'/>", styleClass, path);
  }

  private void drawGridLine(int top, double height, String label) {
    double y = getY(top, height);
    appendElement("<path class='grid' d='M%d %.1fh%d'/>", LEFT, y, PLOT_WIDTH);
    drawText(LEFT - 8, y + 4, "end", label);
  }

  private void drawText(double x, double y, String anchor, String text) {
    appendElement("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, text);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }

  private double getX(long timeNanos) {
    return LEFT + PLOT_WIDTH * Math.min(1, timeNanos / endNanos);
  }

  private static double getY(int top, double height) {
    return top + PANEL_HEIGHT * (1 - Math.clamp(height, 0, 1));
  }

  /** Returns the lowest of 1, 2, 5, 10, 20 and so on that is at least {@code minimum}. */
  private static long selectStep(double minimum) {
    for (long power = 1; ; power *= 10) {
      for (int factor : new int[] {1, 2, 5}) {
        if (factor * power >= minimum) {
          return factor * power;
        }
      }
    }
  }
}
