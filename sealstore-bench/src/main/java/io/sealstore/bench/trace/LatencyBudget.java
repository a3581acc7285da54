package io.sealstore.bench.trace;

import java.util.List;
import java.util.Locale;

/**
 * Where one kind of request spends its time between its gateway's admission and its reply. A
 * network step includes the queues of both machines.
 */
public record LatencyBudget(String request, int sampleCount, List<Step> steps) {
  /**
   * The mean duration of one step.
   *
   * @param medianMillis among the requests whose latency is between the 40th and 60th percentile
   * @param slowestMillis among the slowest 1% of the requests
   */
  public record Step(String name, double medianMillis, double slowestMillis) {}

  /** Returns a table for a terminal. */
  public String formatText() {
    var text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%-34s %8s %10s",
                request + " (" + sampleCount + " samples), ms",
                "median",
                "slowest 1%"));
    steps.forEach(step -> text.append(formatStep(step)));
    double medianMillis = steps.stream().mapToDouble(Step::medianMillis).sum();
    double slowestMillis = steps.stream().mapToDouble(Step::slowestMillis).sum();
    return text.append(formatStep(new Step("total", medianMillis, slowestMillis))).toString();
  }

  private static String formatStep(Step step) {
    return String.format(
        Locale.ROOT, "\n  %-32s %8.2f %10.2f", step.name, step.medianMillis, step.slowestMillis);
  }
}
