package io.sealstore.checker;

import io.sealstore.checker.history.Operation.Status;
import java.util.List;
import java.util.Map;

/**
 * The result of checking one history.
 *
 * @param violationCounts has an entry for each anomaly that occurred
 * @param violations the first few of each anomaly
 */
public record CheckResult(
    boolean valid,
    Map<Status, Integer> operationCounts,
    Map<Anomaly, Integer> violationCounts,
    List<Violation> violations) {

  /** The promises, of which promise 1 has index 0. */
  public static final List<String> PROMISES =
      List.of(
          "An acknowledged commit survives and is never reported as aborted",
          "Commits are serializable in log order, which agrees with real time",
          "Reads see a committed prefix that includes the client's own commits",
          "No position holds two different entries",
          "No append is lost silently");

  /** One occurrence of an anomaly. */
  public record Violation(int promise, Anomaly anomaly, String detail) {}

  /** Returns the result as lines of text. */
  public String formatSummary() {
    var text = new StringBuilder("Operations: " + operationCounts);
    for (int index = 0; index < PROMISES.size(); index++) {
      int promise = index + 1;
      int count =
          violationCounts.entrySet().stream()
              .filter(entry -> entry.getKey().getPromise() == promise)
              .mapToInt(Map.Entry::getValue)
              .sum();
      String verdict = count == 0 ? "holds" : "VIOLATED, violationCount=" + count;
      text.append("\nPromise %d. %s: %s".formatted(promise, PROMISES.get(index), verdict));
    }
    for (Violation violation : violations) {
      text.append("\n").append(violation.anomaly()).append(": ").append(violation.detail());
    }
    return text.toString();
  }
}
