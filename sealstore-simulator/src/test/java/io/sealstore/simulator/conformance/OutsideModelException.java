package io.sealstore.simulator.conformance;

/** The trace exceeds a bound of the model's encoding, so only its prefix can be checked. */
final class OutsideModelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  OutsideModelException(String message) {
    super(message);
  }
}
