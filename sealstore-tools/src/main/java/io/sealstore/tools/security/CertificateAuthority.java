package io.sealstore.tools.security;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.KeyUsage;
import io.netty.pkitesting.X509Bundle;
import io.netty.util.NetUtil;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.PemFile;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;

/** A key that signs certificates. All keys are ECDSA P-256. */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(10 * 365);
  private static final Duration IDENTITY_VALIDITY = Duration.ofDays(2 * 365);

  private static final int KEY_ID_BYTES = 20;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Bundle bundle;

  private CertificateAuthority(X509Bundle bundle) {
    this.bundle = bundle;
  }

  /** The subject is unique, because certificates refer to their issuer by it. */
  public static CertificateAuthority createAuthority() {
    CertificateBuilder builder =
        createBuilder(AUTHORITY_VALIDITY)
            .subject("CN=Sealstore CA " + UUID.randomUUID())
            .setIsCertificateAuthority(true)
            .setPathLengthConstraint(OptionalInt.of(0))
            .setKeyUsage(/* critical= */ true, KeyUsage.keyCertSign);
    return new CertificateAuthority(buildBundle(() -> addSubjectKeyId(builder).buildSelfSigned()));
  }

  static CertificateAuthority parseAuthority(PemFile file) throws GeneralSecurityException {
    X509Certificate certificate = file.parseCertificates().getFirst();
    var keyPair = new KeyPair(certificate.getPublicKey(), file.parsePrivateKey());
    return new CertificateAuthority(X509Bundle.fromRootCertificateAuthority(certificate, keyPair));
  }

  X509Certificate getCertificate() {
    return bundle.getCertificate();
  }

  public String formatCertificate() {
    return bundle.getCertificatePEM();
  }

  String formatCertificateAndKey() {
    return formatBundle(bundle);
  }

  /**
   * Returns a new key and its certificate in PEM format.
   *
   * @param hosts the names under which HTTP clients reach a node
   */
  public String issueCertificateAndKey(Identity identity, Collection<String> hosts) {
    CertificateBuilder builder =
        createBuilder(IDENTITY_VALIDITY)
            .subject(identity.toSubject())
            .setKeyUsage(/* critical= */ true, KeyUsage.digitalSignature)
            .addExtendedKeyUsageClientAuth();
    if (identity.access() == Access.NODE) {
      builder.addExtendedKeyUsageServerAuth();
    }
    return formatBundle(
        buildBundle(() ->
            addHosts(addAuthorityKeyId(addSubjectKeyId(builder)), hosts).buildIssuedBy(bundle)));
  }

  /** The builder's own method parses a name as a URI, and fails on one with an underscore. */
  private static CertificateBuilder addHosts(CertificateBuilder builder, Collection<String> hosts)
      throws IOException {
    GeneralName[] names =
        hosts.stream().map(CertificateAuthority::encodeHost).toArray(GeneralName[]::new);
    return hosts.isEmpty()
        ? builder
        : builder.addExtensionOctetString(
            Extension.subjectAlternativeName.getId(),
            /* critical= */ false,
            new GeneralNames(names).getEncoded());
  }

  private static GeneralName encodeHost(String host) {
    byte[] ipAddress = NetUtil.createByteArrayFromIpAddressString(host);
    return ipAddress == null
        ? new GeneralName(GeneralName.dNSName, host)
        : new GeneralName(GeneralName.iPAddress, new DEROctetString(ipAddress));
  }

  /** RFC 5280 requires key identifiers, and allows any unique number. */
  private static CertificateBuilder addSubjectKeyId(CertificateBuilder builder) throws IOException {
    byte[] keyId = new byte[KEY_ID_BYTES];
    RANDOM.nextBytes(keyId);
    return builder.addExtensionOctetString(
        Extension.subjectKeyIdentifier.getId(),
        /* critical= */ false,
        new SubjectKeyIdentifier(keyId).getEncoded());
  }

  /** An authority of version 0.2.0 has no key identifier. */
  private CertificateBuilder addAuthorityKeyId(CertificateBuilder builder) throws IOException {
    byte[] extension = getCertificate().getExtensionValue(Extension.subjectKeyIdentifier.getId());
    if (extension == null) {
      return builder;
    }
    byte[] keyId =
        SubjectKeyIdentifier.getInstance(ASN1OctetString.getInstance(extension).getOctets())
            .getKeyIdentifier();
    return builder.addExtensionOctetString(
        Extension.authorityKeyIdentifier.getId(),
        /* critical= */ false,
        new AuthorityKeyIdentifier(keyId).getEncoded());
  }

  private static CertificateBuilder createBuilder(Duration validity) {
    return new CertificateBuilder()
        .ecp256()
        // A machine whose clock has been reset must still connect.
        .notBefore(Instant.EPOCH)
        .notAfter(Instant.now().plus(validity));
  }

  private static String formatBundle(X509Bundle bundle) {
    return bundle.getCertificatePEM() + bundle.getPrivateKeyPEM();
  }

  private static X509Bundle buildBundle(Callable<X509Bundle> builder) {
    try {
      return builder.call();
    } catch (Exception e) {
      throw new IllegalStateException("cannot create a certificate: " + e.getMessage(), e);
    }
  }
}
