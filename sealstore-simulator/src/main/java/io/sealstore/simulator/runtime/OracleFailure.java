package io.sealstore.simulator.runtime;

/**
 * An event has violated a {@link Property}. This is no {@link AssertionError}, so a test that is
 * expected to fail an assertion cannot hide it.
 */
public final class OracleFailure extends Error {
  private static final long serialVersionUID = 1;

  OracleFailure(SimulationFailure failure) {
    super(failure.getMessage(), failure.getCause());
  }
}
