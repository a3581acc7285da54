package io.sealstore.simulator.runtime;

import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.RemoteConnection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A node's connection to the other cluster, as a process in that cluster's network. */
final class SimulatedConnection implements RemoteConnection {
  private final SimulatedProcess process;
  private @Nullable Throwable failure;

  SimulatedConnection(Host host) {
    this.process =
        host.startProcess(cause -> {
          host.network.simulation.countPath("failed_remote_connections", 1);
          host.network.simulation.writeTrace("exception " + host.getId() + " " + cause);
          failure = cause;
          close();
        });
  }

  @Override
  public Environment getEnvironment() {
    return process.getEnvironment();
  }

  @Override
  public boolean isOpen() {
    return process.isRunning();
  }

  @Override
  public Optional<String> findFailure() {
    return Optional.ofNullable(failure).map(Throwable::toString);
  }

  @Override
  public void close() {
    if (process.isRunning()) {
      process.host.killProcess();
    }
  }
}
