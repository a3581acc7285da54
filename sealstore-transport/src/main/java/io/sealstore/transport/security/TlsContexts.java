package io.sealstore.transport.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One validated version of the files of {@link Credentials}. */
record TlsContexts(
    List<PemFile> sourceFiles,
    X509Certificate certificate,
    Instant expiry,
    List<X509Certificate> authorities,
    SslContext clientContext,
    SslContext serverContext) {

  /**
   * What the JDK passes to a trust manager in TLS 1.3, whose cipher suites name no key exchange.
   */
  private static final String TLS_13_AUTH_TYPE = "UNKNOWN";

  /** {@code previousIdentity} is that of the version in use, if this is a reload. */
  static TlsContexts loadFiles(
      Path authoritiesFile, Path identityFile, @Nullable Identity previousIdentity)
      throws IOException, GeneralSecurityException {
    PemFile identity = PemFile.readFile(identityFile);
    return parseFiles(PemFile.readFile(authoritiesFile), identity, previousIdentity);
  }

  static TlsContexts parseFiles(
      PemFile authoritiesFile, PemFile identity, @Nullable Identity previousIdentity)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> authorities = authoritiesFile.parseCertificates();
    X509Certificate certificate = identity.parseCertificates().get(0);
    PrivateKey key = identity.parsePrivateKey();
    X509Certificate issuer = checkCertificate(certificate, authorities);
    checkKey(certificate, key);
    if (previousIdentity != null) {
      checkSuccessor(certificate, authorities, previousIdentity);
    }
    return new TlsContexts(
        List.of(authoritiesFile, identity),
        certificate,
        Collections.min(
            List.of(certificate.getNotAfter().toInstant(), issuer.getNotAfter().toInstant())),
        authorities,
        // The transport compares the node id instead, which stays the same when a node moves.
        buildContext(
            SslContextBuilder.forClient()
                .keyManager(key, certificate)
                .endpointIdentificationAlgorithm(null),
            authorities),
        buildContext(
            SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE),
            authorities));
  }

  /** Throws if the peers that accept {@code previousIdentity} would refuse {@code certificate}. */
  private static void checkSuccessor(
      X509Certificate certificate, List<X509Certificate> authorities, Identity previousIdentity)
      throws IOException, GeneralSecurityException {
    Identity identity = Identity.fromCertificate(certificate);
    boolean isNode = previousIdentity.access() == Access.NODE;
    if (isNode && !identity.equals(previousIdentity)) {
      throw new GeneralSecurityException(
          "the certificate has " + identity + ", expected " + previousIdentity);
    }
    var trustManager = new CachingTrustManager(authorities);
    X509Certificate[] chain = {certificate};
    trustManager.checkClientTrusted(chain, TLS_13_AUTH_TYPE);
    if (isNode) {
      trustManager.checkServerTrusted(chain, TLS_13_AUTH_TYPE);
    }
  }

  /** Netty selects BoringSSL, or the JDK's implementation on a platform without that library. */
  private static SslContext buildContext(
      SslContextBuilder builder, List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    return builder
        .trustManager(new CachingTrustManager(authorities))
        .protocols("TLSv1.3")
        // The store is only in memory, where PKCS #12 would spend time on password hashing.
        .keyStoreType("JKS")
        .option(OpenSslContextOption.USE_TASKS, false)
        // Compressing a certificate of 400 bytes costs more than it saves.
        .option(
            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
            OpenSslCertificateCompressionConfig.newBuilder().build())
        .build();
  }

  /** Returns the issuer of {@code certificate}. */
  private static X509Certificate checkCertificate(
      X509Certificate certificate, List<X509Certificate> authorities)
      throws GeneralSecurityException {
    Instant expiry = certificate.getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now())) {
      throw new GeneralSecurityException("the certificate expired at " + expiry);
    }
    return findIssuer(certificate, authorities)
        .orElseThrow(() ->
            new GeneralSecurityException(
                "issuer=\"%s\" is not in %s"
                    .formatted(
                        certificate.getIssuerX500Principal(), Credentials.AUTHORITIES_FILE_NAME)));
  }

  /**
   * Returns the issuer that expires last, since a renewed authority has several certificates.
   * Verifies the signature, because a new authority may have the name of a retired one.
   */
  static Optional<X509Certificate> findIssuer(
      X509Certificate certificate, List<X509Certificate> authorities) {
    return authorities.stream()
        .filter(issuer ->
            issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())
                && isSignedBy(certificate, issuer))
        .max(Comparator.comparing(X509Certificate::getNotAfter));
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static void checkKey(X509Certificate certificate, PrivateKey key)
      throws GeneralSecurityException {
    var signature =
        Signature.getInstance(
            key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signatureBytes)) {
      throw new GeneralSecurityException("the private key does not match the certificate");
    }
  }
}
