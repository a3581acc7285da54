package io.sealstore.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class IdentityRuleTest {
  private static final IdentityRule WRITER =
      IdentityRule.UNLIMITED.addGrant("seat", Access.READ_WRITE);

  @Test
  void isNarrowerOnlyIfAccessIsTakenAway() {
    assertThat(WRITER.isNarrowerThan(IdentityRule.UNLIMITED)).isTrue();
    assertThat(WRITER.addGrant("seat", Access.READ_ONLY).isNarrowerThan(WRITER)).isTrue();
    assertThat(WRITER.removeGrant("seat").isNarrowerThan(WRITER)).isTrue();
    assertThat(WRITER.revokeAccess().isNarrowerThan(WRITER.removeGrant("seat"))).isTrue();
    assertThat(WRITER.addGrant("event", Access.READ_ONLY).isNarrowerThan(WRITER)).isFalse();
    assertThat(WRITER.withRequestRate(1).isNarrowerThan(WRITER)).isFalse();
    assertThat(IdentityRule.UNLIMITED.isNarrowerThan(WRITER)).isFalse();
  }

  @Test
  void intersectsOverlappingPatternsWithLowerAccess() {
    IdentityRule reader = IdentityRule.UNLIMITED.addGrant("seat", Access.READ_ONLY);
    IdentityRule wider = IdentityRule.UNLIMITED.addGrant("*", Access.READ_WRITE);
    IdentityRule prefixes =
        IdentityRule.UNLIMITED.addGrant("se*", Access.READ_ONLY).addGrant("pay", Access.READ_WRITE);

    assertThat(reader.intersectAccess(wider.withRequestRate(5))).isEqualTo(reader);
    assertThat(WRITER.intersectAccess(prefixes)).isEqualTo(reader);
    assertThat(wider.intersectAccess(prefixes)).isEqualTo(prefixes);
    assertThat(IdentityRule.UNLIMITED.intersectAccess(prefixes)).isEqualTo(prefixes);
    assertThat(WRITER.intersectAccess(WRITER.revokeAccess())).isEqualTo(WRITER.revokeAccess());
    assertThat(WRITER.revokeAccess().intersectAccess(wider)).isEqualTo(WRITER.revokeAccess());
    assertThat(WRITER.intersectAccess(wider.removeGrant("*").addGrant("seats", Access.READ_WRITE)))
        .isEqualTo(WRITER.removeGrant("seat"));
  }

  @Test
  void grantRevivesRevokedKeyOnlyAfterReinstatement() {
    IdentityRule revoked = WRITER.revokeAccess();

    assertThatThrownBy(() -> revoked.addGrant("event", Access.READ_ONLY))
        .hasMessageContaining("is revoked");
    assertThat(revoked.reinstateAccess().addGrant("event", Access.READ_ONLY))
        .isEqualTo(IdentityRule.UNLIMITED.addGrant("event", Access.READ_ONLY));
  }
}
