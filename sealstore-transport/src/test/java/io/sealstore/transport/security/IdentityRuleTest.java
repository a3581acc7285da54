package io.sealstore.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "revoked-access-returns: rules name identities, not keys",
      withExceptions = AssertionError.class)
  void grantOfOneTableRevivesNoRevokedKey() {
    assertThat(WRITER.revokeAccess().addGrant("event", Access.READ_ONLY).isRevoked()).isTrue();
  }
}
