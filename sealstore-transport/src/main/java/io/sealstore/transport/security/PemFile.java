package io.sealstore.transport.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** The text of a file with certificates and, optionally, the PKCS #8 key of the first one. */
public record PemFile(Path path, String text) {
  public static PemFile readFile(Path path) throws IOException {
    return new PemFile(path, Files.readString(path, ISO_8859_1));
  }

  /** Returns at least one certificate. */
  public List<X509Certificate> parseCertificates() throws GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    List<X509Certificate> certificates = new ArrayList<>();
    for (byte[] block : decodeBlocks("CERTIFICATE")) {
      certificates.add(
          (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
    }
    return certificates;
  }

  public PrivateKey parsePrivateKey() throws GeneralSecurityException {
    return KeyFactory.getInstance(parseCertificates().get(0).getPublicKey().getAlgorithm())
        .generatePrivate(new PKCS8EncodedKeySpec(decodeBlocks("PRIVATE KEY").get(0)));
  }

  /** Omits the text, which can contain a private key. */
  @Override
  public String toString() {
    return path.toString();
  }

  private List<byte[]> decodeBlocks(String label) throws GeneralSecurityException {
    List<byte[]> blocks =
        Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END " + label + "-----")
            .matcher(text)
            .results()
            .map(match -> Base64.getMimeDecoder().decode(match.group(1)))
            .toList();
    if (blocks.isEmpty()) {
      throw new GeneralSecurityException("file=" + path + " has no " + label + " block");
    }
    return blocks;
  }
}
