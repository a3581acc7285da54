package io.sealstore.tools.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.PemFile;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CertificateAuthorityTest {
  private final CertificateAuthority authority = CertificateAuthority.createAuthority();

  @Test
  void namesKeyOfAuthorityAsStrictVerifiersRequire() throws GeneralSecurityException {
    byte[] subjectKeyId = authority.getCertificate().getExtensionValue("2.5.29.14");
    byte[] authorityKeyId = issueCertificate().getExtensionValue("2.5.29.35");

    // Each is an OCTET STRING around the DER encoding of an identifier of 20 bytes.
    assertThat(subjectKeyId).hasSize(24).startsWith(0x04, 22, 0x04, 20);
    assertThat(authorityKeyId)
        .hasSize(26)
        .startsWith(0x04, 24, 0x30, 22, 0x80, 20)
        .endsWith(Arrays.copyOfRange(subjectKeyId, 4, 24));
  }

  @Test
  void issuesCertificateThatResetClockAccepts() throws GeneralSecurityException {
    assertThat(List.of(authority.getCertificate(), issueCertificate()))
        .allMatch(certificate -> certificate.getNotBefore().toInstant().equals(Instant.EPOCH));
  }

  @Test
  void namesEveryKindOfHost() throws GeneralSecurityException {
    assertThat(
            issueCertificate("my_db.1", "192.0.2.1", "fe80::1%br-0").getSubjectAlternativeNames())
        .containsExactly(
            List.of(2, "my_db.1"), List.of(7, "192.0.2.1"), List.of(7, "fe80:0:0:0:0:0:0:1"));
  }

  private X509Certificate issueCertificate(String... hosts) throws GeneralSecurityException {
    String text =
        authority.issueCertificateAndKey(new Identity("node", Access.NODE), List.of(hosts));
    return new PemFile(Path.of("node.pem"), text).parseCertificates().getFirst();
  }
}
