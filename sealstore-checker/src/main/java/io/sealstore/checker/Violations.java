package io.sealstore.checker;

import io.sealstore.checker.CheckResult.Violation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts all violations and keeps the first few of each anomaly. */
final class Violations {
  private static final int MAX_DETAIL_COUNT = 5;

  final Map<Anomaly, Integer> counts = new EnumMap<>(Anomaly.class);
  final List<Violation> details = new ArrayList<>();

  void addViolation(Anomaly anomaly, String detail) {
    if (counts.merge(anomaly, 1, Integer::sum) <= MAX_DETAIL_COUNT) {
      details.add(new Violation(anomaly.getPromise(), anomaly, detail));
    }
  }
}
