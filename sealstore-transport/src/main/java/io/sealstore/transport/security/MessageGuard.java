package io.sealstore.transport.security;

import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import org.jspecify.annotations.Nullable;

/** Authorizes every message from the network except those between nodes' roles. */
@FunctionalInterface
public interface MessageGuard {
  /** Starts the detail of every denial, by which a tool tells it from an outage. */
  String DENIAL_PREFIX = "permission denied: ";

  /** Applies only the {@link AccessPolicy}. */
  MessageGuard BY_CERTIFICATE =
      (sender, identity, message) ->
          identity == null ? null : toDenial(AccessPolicy.findDenial(identity, message.getClass()));

  /**
   * Returns null if {@code message} may be delivered. The refusal's request id is ignored.
   *
   * @param identity null in a cluster without TLS, where the sender can also be a node
   */
  @Nullable Refusal checkMessage(Peer sender, @Nullable Identity identity, Message message);

  /** Returns the identity that an accepted connection with {@code certificate} gets. */
  default Identity resolveIdentity(Identity certificate) {
    return certificate;
  }

  static @Nullable Refusal toDenial(@Nullable String detail) {
    return detail == null ? null : new Refusal(0, Refusal.Reason.PERMISSION_DENIED, detail);
  }
}
