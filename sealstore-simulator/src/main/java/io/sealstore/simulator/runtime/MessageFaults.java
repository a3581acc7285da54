package io.sealstore.simulator.runtime;

/**
 * The probabilities of faults of single messages, which TCP would hide but the roles must survive.
 *
 * @param maxDelayNanos the longest delay of a duplicate or of a message that others overtake
 */
public record MessageFaults(
    double lossRate, double duplicationRate, double reorderRate, long maxDelayNanos) {
  public static final MessageFaults NONE = new MessageFaults(0, 0, 0, 1);
}
