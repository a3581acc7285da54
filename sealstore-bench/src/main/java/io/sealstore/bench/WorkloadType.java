package io.sealstore.bench;

import io.sealstore.bench.onsale.OnsaleWorkload;
import java.util.Locale;

/** The workloads by name. */
public enum WorkloadType {
  ONSALE;

  public Workload createWorkload(BenchOptions options) {
    return switch (this) {
      case ONSALE -> new OnsaleWorkload(options.scale());
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
