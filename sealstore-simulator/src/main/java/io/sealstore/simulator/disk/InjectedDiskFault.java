package io.sealstore.simulator.disk;

import java.io.IOException;

/** The simulator made a file operation fail, so the end of the incarnation is expected. */
public final class InjectedDiskFault extends IOException {
  private static final long serialVersionUID = 1;

  InjectedDiskFault(String message) {
    super(message);
  }
}
