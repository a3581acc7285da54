package io.sealstore.bench;

import java.util.ArrayList;
import java.util.List;

/** The failed checks of a run, of which the first few are kept. Thread-safe. */
public final class Violations {
  private static final int MAX_DESCRIPTION_COUNT = 20;

  private final List<String> descriptions = new ArrayList<>();

  public synchronized void addViolation(String description) {
    if (descriptions.size() < MAX_DESCRIPTION_COUNT) {
      descriptions.add(description);
    }
  }

  public synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
