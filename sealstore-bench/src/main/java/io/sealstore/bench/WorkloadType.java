package io.sealstore.bench;

import io.sealstore.bench.inventory.InventoryWorkload;
import io.sealstore.bench.onsale.BrowseWorkload;
import io.sealstore.bench.onsale.ContendedWorkload;
import io.sealstore.bench.onsale.OnsaleForm;
import io.sealstore.bench.onsale.OnsaleWorkload;
import java.util.Locale;

/** The workloads by name. */
public enum WorkloadType {
  ONSALE,
  CONTENDED,
  INVENTORY,
  BROWSE;

  public Workload createWorkload(BenchOptions options, OnsaleForm onsaleForm) {
    return switch (this) {
      case ONSALE -> new OnsaleWorkload(options.scale(), onsaleForm);
      case CONTENDED -> new ContendedWorkload(options.scale());
      case INVENTORY -> new InventoryWorkload(options.scale());
      case BROWSE -> new BrowseWorkload(options.scale());
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
