package io.sealstore.simulator.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Withholds the selected messages between hosts until it is ended. */
public final class MessageRule {
  private record HeldMessage(Socket socket, Transmission transmission) {}

  private final List<MessageRule> activeRules;
  private final Predicate<Transmission> selector;
  private final List<HeldMessage> heldMessages = new ArrayList<>();

  MessageRule(List<MessageRule> activeRules, Predicate<Transmission> selector) {
    this.activeRules = activeRules;
    this.selector = selector;
  }

  public List<Transmission> getHeldMessages() {
    return heldMessages.stream().map(HeldMessage::transmission).toList();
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
    return selector.test(transmission) && heldMessages.add(new HeldMessage(socket, transmission));
  }
}
