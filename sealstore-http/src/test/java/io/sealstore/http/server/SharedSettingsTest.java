package io.sealstore.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.IdentityRule;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SharedSettingsTest {
  private static final Identity SHOP = new Identity("shop", Access.READ_ONLY);

  private final SharedSettings settings = new SharedSettings();

  @Test
  void listsNoTablesUntilRulesAreLoaded() {
    assertThat(settings.canListTables(SHOP)).isFalse();
    assertThat(settings.canListTables(null)).isTrue();

    settings.setStoredSettings(ClusterSettings.EMPTY);

    assertThat(settings.canListTables(SHOP)).isTrue();
    assertThat(settings.isKnown()).isFalse();
  }

  @Test
  void keepsRulesOfLogWhenNextIncarnationLoadsStoredOnes() {
    var rulesByName = Map.of(SHOP.name(), IdentityRule.UNLIMITED.revokeAccess());
    settings.setSettings(new ClusterSettings(rulesByName, Map.of(), Set.of()));
    settings.setSettings(null);

    settings.setStoredSettings(ClusterSettings.EMPTY);

    assertThat(settings.getRule(SHOP).isRevoked()).isTrue();
  }
}
