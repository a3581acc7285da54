package io.sealstore.simulator.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Withholds the selected messages between hosts until it is ended. */
public final class MessageRule {
  private record HeldMessage(Socket socket, Transmission transmission) {}

  private final Simulation simulation;
  private final List<MessageRule> activeRules;
  private final Predicate<Transmission> selector;
  private final List<HeldMessage> heldMessages = new ArrayList<>();
  private long delayNanos;

  MessageRule(
      Simulation simulation, List<MessageRule> activeRules, Predicate<Transmission> selector) {
    this.simulation = simulation;
    this.activeRules = activeRules;
    this.selector = selector;
  }

  public List<Transmission> getHeldMessages() {
    return heldMessages.stream().map(HeldMessage::transmission).toList();
  }

  /** Sends each later message after {@code newDelayNanos} instead of withholding it. */
  public void setDelay(long newDelayNanos) {
    delayNanos = newDelayNanos;
  }

  /** Ends this rule and sends the held messages in their order. */
  public void releaseMessages() {
    heldMessages.forEach(held -> held.socket().transmitLate(held.transmission()));
    dropMessages();
  }

  /** Ends this rule and loses the held messages. */
  public void dropMessages() {
    activeRules.remove(this);
    heldMessages.clear();
  }

  boolean tryHold(Socket socket, Transmission transmission) {
    if (!selector.test(transmission)) {
      return false;
    }
    if (delayNanos > 0) {
      simulation.schedule(delayNanos, () -> socket.transmitLate(transmission));
    } else {
      heldMessages.add(new HeldMessage(socket, transmission));
    }
    return true;
  }
}
