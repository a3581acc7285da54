package io.sealstore.transport;

import static io.sealstore.transport.TlsTest.createAuthority;
import static io.sealstore.transport.TlsTest.createBuilder;
import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.PeerTrust;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(30)
class CredentialsTest {
  private static final Identity IDENTITY = new Identity("node", Access.NODE);
  private static final FileTime MODIFICATION_TIME = FileTime.fromMillis(1_000_000);

  @TempDir Path directory;

  private X509Bundle authority;
  private Credentials credentials;

  @BeforeEach
  void loadCredentials() throws Exception {
    authority = createAuthority("CN=first");
    writeFile("ca.crt", authority.getCertificatePEM());
    writeIdentity(builder -> builder);
    credentials = new Credentials(directory, "node");
  }

  /** Like a change of the owner, the repair leaves the modification time unchanged. */
  @Test
  void retriesFailedReload() throws Exception {
    writeFile("ca.crt", "");
    waitUntil(credentials::hasReloadFailed);

    writeFile(
        "ca.crt", authority.getCertificatePEM() + createAuthority("CN=second").getCertificatePEM());

    waitUntil(() -> credentials.getAuthorities().size() == 2 && !credentials.hasReloadFailed());
  }

  static Stream<Named<UnaryOperator<CertificateBuilder>>> createMistakes() {
    return Stream.of(
        Named.of("another node", builder -> builder.subject("CN=other,OU=node")),
        Named.of("another access", builder -> builder.subject("CN=node,OU=admin")),
        Named.of("not yet valid", builder -> builder.notBefore(Instant.now().plusSeconds(3600))),
        Named.of("no serverAuth", CertificateBuilder::addExtendedKeyUsageClientAuth));
  }

  @ParameterizedTest
  @MethodSource("createMistakes")
  void keepsCertificateIfPeersWouldRefuseItsSuccessor(UnaryOperator<CertificateBuilder> mistake)
      throws Exception {
    var context = credentials.getServerContext();

    writeIdentity(mistake);

    waitUntil(credentials::hasReloadFailed);
    assertThat(credentials.getServerContext()).isSameAs(context);
  }

  @Test
  void reportsExpiryOfAuthorityIfItIsEarlier() throws Exception {
    writeIdentity(builder -> builder.notAfter(Instant.now().plus(365, DAYS)));

    assertThat(new Credentials(directory, "node").getExpiry())
        .isEqualTo(authority.getCertificate().getNotAfter().toInstant());
  }

  @Test
  void reportsExpiryOfRenewedAuthority() throws Exception {
    X509Bundle renewed =
        createBuilder()
            .subject("CN=first")
            .setIsCertificateAuthority(true)
            .keyPair(authority.getKeyPair())
            .notAfter(Instant.now().plus(200, DAYS))
            .buildIssuedBy(authority);
    writeFile("ca.crt", authority.getCertificatePEM() + renewed.getCertificatePEM());
    writeIdentity(builder -> builder.notAfter(Instant.now().plus(365, DAYS)));

    assertThat(new Credentials(directory, "node").getExpiry())
        .isEqualTo(renewed.getCertificate().getNotAfter().toInstant());
  }

  /** A resumed session presents its certificate without a validation. */
  @Test
  void distrustsExpiredCertificate() throws Exception {
    X509Bundle expired =
        createBuilder()
            .subject("CN=x,OU=admin")
            .notAfter(Instant.now().minusSeconds(2))
            .buildIssuedBy(authority);

    assertThatThrownBy(() -> new PeerTrust(credentials, expired.getCertificate()))
        .hasMessageContaining("expired at");
  }

  private void writeIdentity(UnaryOperator<CertificateBuilder> change) throws Exception {
    X509Bundle bundle =
        change.apply(createBuilder().subject(IDENTITY.toSubject())).buildIssuedBy(authority);
    writeFile("node.pem", bundle.getCertificatePEM() + bundle.getPrivateKeyPEM());
  }

  private void writeFile(String name, String text) throws Exception {
    Files.setLastModifiedTime(Files.writeString(directory.resolve(name), text), MODIFICATION_TIME);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }
}
