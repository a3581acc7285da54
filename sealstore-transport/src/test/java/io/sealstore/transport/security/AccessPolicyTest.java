package io.sealstore.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.LayoutMessage;
import io.sealstore.protocol.message.LogMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccessPolicyTest {
  @Test
  void listsEveryRequestOfClientsAndTools() {
    assertThat(MessageCodec.getMessageTypes())
        .filteredOn(AccessPolicyTest::isExternalRequest)
        .isNotEmpty()
        .isSubsetOf(getAllowedTypes(Access.ADMIN));
  }

  @Test
  void allowsClientsNothingButRequests() {
    assertThat(getAllowedTypes(Access.READ_WRITE)).allMatch(AccessPolicyTest::isExternalRequest);
    assertThat(getAllowedTypes(Access.READ_ONLY))
        .doesNotContain(ClientMessage.CommitRequest.class, AdminMessage.CheckpointRequest.class);
  }

  @Test
  void reservesChangesOfLogAndLayoutForNodes() {
    assertThat(getAllowedTypes(Access.ADMIN))
        .noneMatch(LayoutMessage.class::isAssignableFrom)
        .noneMatch(type -> type.getSimpleName().endsWith("Reply"))
        .doesNotContain(
            LogMessage.GrantRequest.class,
            LogMessage.Write.class,
            LogMessage.WriteMarkers.class,
            LogMessage.Acknowledge.class,
            LogMessage.Trim.class);
  }

  private static List<Class<?>> getAllowedTypes(Access access) {
    return MessageCodec.getMessageTypes().stream()
        .filter(type -> AccessPolicy.isAllowed(access, type))
        .toList();
  }

  private static boolean isExternalRequest(Class<?> type) {
    return (ClientMessage.class.isAssignableFrom(type) || AdminMessage.class.isAssignableFrom(type))
        && (type.getSimpleName().endsWith("Request")
            || type == ClientMessage.Ping.class
            || type == ClientMessage.Backlog.class);
  }
}
