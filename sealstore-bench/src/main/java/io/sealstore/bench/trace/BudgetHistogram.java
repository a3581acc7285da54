package io.sealstore.bench.trace;

import io.sealstore.bench.trace.LatencyBudget.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sums the steps of requests with about the same latency, so a long run needs no more memory. */
final class BudgetHistogram {
  private static final double NANOS_PER_MILLI = 1e6;
  private static final double BUCKET_RATIO = 1.02;

  private static final class Bucket {
    final Map<String, Double> weightedNanosByStep = new LinkedHashMap<>();
    double weight;
  }

  private final String request;
  private final SortedMap<Long, Bucket> buckets = new TreeMap<>();
  private double totalWeight;
  private int sampleCount;

  BudgetHistogram(String request) {
    this.request = request;
  }

  void addTrace(RequestTrace trace) {
    long index = Math.round(Math.log1p((double) trace.getLatencyNanos()) / Math.log(BUCKET_RATIO));
    Bucket bucket = buckets.computeIfAbsent(index, _ -> new Bucket());
    double weight = trace.getWeight();
    trace
        .getNanosByStep()
        .forEach(
            (step, nanos) -> bucket.weightedNanosByStep.merge(step, weight * nanos, Double::sum));
    bucket.weight += weight;
    totalWeight += weight;
    sampleCount++;
  }

  Optional<LatencyBudget> createBudget() {
    if (sampleCount == 0) {
      return Optional.empty();
    }
    Map<String, Double> slowestMillis = averageSteps(0.99, 1);
    List<Step> steps = new ArrayList<>();
    averageSteps(0.4, 0.6)
        .forEach((name, millis) ->
            steps.add(new Step(name, millis, slowestMillis.getOrDefault(name, 0.0))));
    return Optional.of(new LatencyBudget(request, sampleCount, steps));
  }

  /** A bucket counts with the part of its weight that lies between the two quantiles. */
  private Map<String, Double> averageSteps(double fromQuantile, double toQuantile) {
    Map<String, Double> millisByStep = new LinkedHashMap<>();
    double quantile = 0;
    for (Bucket bucket : buckets.values()) {
      double startQuantile = Math.max(quantile, fromQuantile);
      quantile += bucket.weight / totalWeight;
      double share = (Math.min(quantile, toQuantile) - startQuantile) / (toQuantile - fromQuantile);
      if (share > 0) {
        double factor = share / bucket.weight / NANOS_PER_MILLI;
        bucket.weightedNanosByStep.forEach(
            (step, nanos) -> millisByStep.merge(step, factor * nanos, Double::sum));
      }
    }
    return millisByStep;
  }
}
