package io.sealstore.tools.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.bulk.Progress;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.IdentityRule;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LaterRestrictionsTest {
  @Test
  void restoresNoAccessThatWasGrantedLater() {
    IdentityRule reader = IdentityRule.UNLIMITED.addGrant("seat", Access.READ_ONLY);
    IdentityRule later = IdentityRule.UNLIMITED.addGrant("*", Access.READ_WRITE);
    byte[] settings = ClusterSettings.EMPTY.updateRule("kiosk", _ -> reader).encodeValue();

    byte[] restored =
        new LaterRestrictions(Map.of("kiosk", later), new Progress()).restrictSettings(settings);

    assertThat(ClusterSettings.parseValue(requireNonNull(restored)).getRule("kiosk"))
        .isEqualTo(reader);
  }
}
