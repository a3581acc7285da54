package io.sealstore.tools.security;

import static io.sealstore.transport.security.Credentials.IDENTITY_FILE_SUFFIX;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.files.DurableFiles;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.PemFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/** Writes the files of a cluster's certificate authority and of its identities. */
public final class CredentialIssuer {
  public static final String DEFAULT_DIRECTORY = "credentials";

  /** The signing key is next to the cluster file, so copying the credentials does not leak it. */
  public static final String AUTHORITY_FILE = "authority.pem";

  private final ClusterConfig config;
  private final Path directory;
  private final Path authorityFile;
  private final Path trustFile;

  public CredentialIssuer(Path clusterFile, ClusterConfig config) {
    this.config = config;
    this.directory = config.resolveCredentialsDirectory(clusterFile);
    this.authorityFile = clusterFile.toAbsolutePath().resolveSibling(AUTHORITY_FILE);
    this.trustFile = directory.resolve(Credentials.AUTHORITIES_FILE_NAME);
  }

  /**
   * Creates what is absent of: the first authority, each node's identity, one client per access
   * level.
   */
  public void issueMissingCredentials() throws IOException {
    DurableFiles.createPublicDirectories(directory);
    if (listIdentityNames().isEmpty()
        && (!Files.exists(trustFile) || !Files.exists(authorityFile))) {
      appendAuthority(CertificateAuthority.createAuthority());
    }
    Stream<Identity> clients =
        Stream.of(Access.READ_ONLY, Access.READ_WRITE, Access.ADMIN)
            .map(access -> new Identity(access.toString(), access));
    Stream<Identity> nodes =
        config.nodes().stream().map(node -> new Identity(node.id(), Access.NODE));
    writeIdentities(
        Stream.concat(clients, nodes)
            .filter(identity -> !Files.exists(getIdentityFile(identity.name())))
            .toList());
  }

  /** Makes a new cluster share the authority of the one of {@code otherClusterFile}. */
  public void copyAuthority(Path otherClusterFile) throws IOException {
    var other = new CredentialIssuer(otherClusterFile, ClusterConfig.load(otherClusterFile));
    other.checkAuthority();
    DurableFiles.createPublicDirectories(directory);
    writeTrustFile(Files.readString(other.trustFile));
    DurableFiles.replaceFile(authorityFile, Files.readAllBytes(other.authorityFile));
  }

  /** Fails unless the signing key is present and its authority is trusted. */
  public void checkAuthority() throws IOException {
    var _ = readTrustedAuthority();
  }

  /** Creates a new identity and returns its file. */
  public Path issueCredentials(String name, Access access) throws IOException {
    boolean isNode = isConfiguredNode(name);
    if (isNode != (access == Access.NODE)) {
      throw new IllegalArgumentException(
          isNode
              ? "name=" + name + " is a node, which cannot have access=" + access
              : "name=" + name + " is not a node of the cluster file; a client needs --access");
    }
    if (Files.exists(getIdentityFile(name))) {
      throw new IllegalArgumentException(
          "file=" + getIdentityFile(name) + " exists; 'sealstore credentials renew' replaces it");
    }
    return writeIdentities(List.of(new Identity(name, access))).getFirst();
  }

  /** Gives each identity a new key and a certificate of the newest authority. */
  public List<Path> renewCredentials(List<String> names) throws IOException {
    List<Identity> identities = new ArrayList<>();
    for (String name : names) {
      if (isRemovedNode(name)) {
        throw new IllegalArgumentException(describeRemovedNode(name));
      }
      identities.add(new Identity(name, readAccess(name)));
    }
    return writeIdentities(identities);
  }

  /** Returns the names of the clients and configured nodes, and reports each removed node. */
  public List<String> listRenewableNames(Consumer<String> warningHandler) throws IOException {
    List<String> names = new ArrayList<>();
    for (String name : listIdentityNames()) {
      if (isRemovedNode(name)) {
        warningHandler.accept("Not renewed: " + describeRemovedNode(name));
      } else {
        names.add(name);
      }
    }
    return names;
  }

  /** Deletes the files of the nodes that the cluster file no longer has. */
  public void deleteRemovedNodes() throws IOException {
    for (String name : listIdentityNames()) {
      if (isRemovedNode(name)) {
        DurableFiles.deleteFile(getIdentityFile(name));
      }
    }
  }

  private List<String> listIdentityNames() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> !file.equals(authorityFile.normalize()))
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(IDENTITY_FILE_SUFFIX))
          .map(name -> name.substring(0, name.length() - IDENTITY_FILE_SUFFIX.length()))
          .sorted()
          .toList();
    }
  }

  /** Returns the names of the trusted authorities, oldest first. */
  List<Principal> listAuthorityNames() throws IOException {
    return readTrustedCertificates().stream()
        .<Principal>map(X509Certificate::getSubjectX500Principal)
        .toList();
  }

  boolean hasSigningKey() {
    return Files.exists(authorityFile);
  }

  Principal readSignerName() throws IOException {
    return readTrustedAuthority().getCertificate().getSubjectX500Principal();
  }

  Path getTrustFile() {
    return trustFile;
  }

  /** Creates the authority that signs from now on, and returns the file of trusted authorities. */
  public Path addAuthority() throws IOException {
    checkIssuersAreTrusted();
    appendAuthority(CertificateAuthority.createAuthority());
    return trustFile;
  }

  /** As {@link #addAuthority}, with the one that {@code other} has added. */
  Path addAuthorityOf(CredentialIssuer other) throws IOException {
    checkIssuersAreTrusted();
    CertificateAuthority authority = other.readTrustedAuthority();
    List<X509Certificate> trusted = readTrustedCertificates();
    if (!trusted.contains(authority.getCertificate())) {
      appendAuthority(authority);
    } else if (trusted.size() > 1 && trusted.getLast().equals(authority.getCertificate())) {
      writeSigningKey(authority);
    } else {
      throw new IllegalArgumentException(
          "file=%s is no new authority; first run 'sealstore credentials add-authority' in that cluster"
              .formatted(other.authorityFile));
    }
    return trustFile;
  }

  /** Trusts only a new authority, so an outdated file of authorities can revive no revoked key. */
  Path replaceAuthorities() throws IOException {
    var authority = CertificateAuthority.createAuthority();
    writeTrustFile(authority.formatCertificate());
    writeSigningKey(authority);
    return trustFile;
  }

  private void appendAuthority(CertificateAuthority authority) throws IOException {
    String trusted = Files.exists(trustFile) ? Files.readString(trustFile).strip() + "\n" : "";
    // In this order, an interruption never leaves a signing key that is not trusted.
    writeTrustFile(trusted + authority.formatCertificate());
    writeSigningKey(authority);
  }

  private void writeSigningKey(CertificateAuthority authority) throws IOException {
    DurableFiles.replaceFile(authorityFile, authority.formatCertificateAndKey().getBytes(UTF_8));
  }

  /** Stops trusting all authorities but the newest, unless an identity still needs one of them. */
  public Path retireAuthorities() throws IOException {
    checkRetirement();
    writeTrustFile(readAuthority().formatCertificate());
    return trustFile;
  }

  void checkRetirement() throws IOException {
    CertificateAuthority authority = readAuthority();
    if (!readCertificates(trustFile).getLast().equals(authority.getCertificate())) {
      throw createAuthorityMismatch("the newest authority");
    }
    for (String name : listIdentityNames()) {
      if (!readCertificate(name)
          .getIssuerX500Principal()
          .equals(authority.getCertificate().getSubjectX500Principal())) {
        throw new IllegalArgumentException(
            isRemovedNode(name)
                ? describeRemovedNode(name)
                : "file=%s is signed by an earlier authority; renew it, or delete it to revoke it"
                    .formatted(getIdentityFile(name)));
      }
    }
  }

  /** Distributing an outdated file of authorities would lock out every holder of an identity. */
  private void checkIssuersAreTrusted() throws IOException {
    List<X509Certificate> authorities = readTrustedCertificates();
    for (String name : listIdentityNames()) {
      X500Principal issuer = readCertificate(name).getIssuerX500Principal();
      if (authorities.stream()
          .map(X509Certificate::getSubjectX500Principal)
          .noneMatch(issuer::equals)) {
        throw new IllegalArgumentException(
            "file=%s lacks the issuer of file=%s; copy the former from a node, or delete the latter"
                .formatted(trustFile, getIdentityFile(name)));
      }
    }
    if (Files.exists(authorityFile)) {
      checkAuthority();
    }
  }

  private List<X509Certificate> readTrustedCertificates() throws IOException {
    return Files.exists(trustFile) ? readCertificates(trustFile) : List.of();
  }

  private boolean isConfiguredNode(String name) {
    return config.nodes().stream().anyMatch(node -> node.id().equals(name));
  }

  private boolean isRemovedNode(String name) throws IOException {
    return readAccess(name) == Access.NODE && !isConfiguredNode(name);
  }

  private String describeRemovedNode(String name) {
    return "node=%s is not in the cluster file; if it has been removed, delete file=%s"
        .formatted(name, getIdentityFile(name));
  }

  private Access readAccess(String name) throws IOException {
    return Identity.fromCertificate(readCertificate(name)).access();
  }

  private List<Path> writeIdentities(List<Identity> identities) throws IOException {
    CertificateAuthority authority = readTrustedAuthority();
    return identities.parallelStream().map(identity -> writeIdentity(authority, identity)).toList();
  }

  private Path writeIdentity(CertificateAuthority authority, Identity identity) {
    List<String> hosts =
        config.nodes().stream()
            .filter(node -> node.id().equals(identity.name()))
            .flatMap(CredentialIssuer::getHosts)
            .toList();
    Path file = getIdentityFile(identity.name());
    try {
      DurableFiles.replaceFile(
          file, authority.issueCertificateAndKey(identity, hosts).getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write file=" + file + ": " + e, e);
    }
    return file;
  }

  private static Stream<String> getHosts(NodeConfig node) {
    return Stream.of(node.address(), node.httpAddress())
        .filter(Objects::nonNull)
        .map(Address::host)
        .distinct();
  }

  private Path getIdentityFile(String name) {
    ClusterConfig.checkIdentifier("name", name);
    return directory.resolve(name + IDENTITY_FILE_SUFFIX);
  }

  private CertificateAuthority readTrustedAuthority() throws IOException {
    CertificateAuthority authority = readAuthority();
    if (!readTrustedCertificates().contains(authority.getCertificate())) {
      throw createAuthorityMismatch("an authority");
    }
    return authority;
  }

  private CertificateAuthority readAuthority() throws IOException {
    if (Files.notExists(authorityFile)) {
      throw new IllegalArgumentException(describeUnusableKey("missing"));
    }
    try {
      return CertificateAuthority.parseAuthority(PemFile.readFile(authorityFile));
    } catch (GeneralSecurityException e) {
      throw new IOException(describeUnusableKey("invalid (" + e.getMessage() + ")"), e);
    }
  }

  private String describeUnusableKey(String cause) {
    return ("file=%s is %s, so no certificate can be signed; put its offline copy there. If that is"
            + " lost, remove any authority.pem, copy ca.crt from a node and run"
            + " 'sealstore credentials add-authority'")
        .formatted(authorityFile, cause);
  }

  private IllegalArgumentException createAuthorityMismatch(String expectedAuthority) {
    return new IllegalArgumentException(
        ("file=%s is not %s of file=%s; first copy ca.crt from a node. If this error remains,"
                + " use the authority.pem that the last 'sealstore credentials add-authority'"
                + " wrote, or delete authority.pem and run that again")
            .formatted(authorityFile, expectedAuthority, trustFile));
  }

  private X509Certificate readCertificate(String name) throws IOException {
    return readCertificates(getIdentityFile(name)).getFirst();
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      return PemFile.readFile(file).parseCertificates();
    } catch (GeneralSecurityException e) {
      throw new IOException("invalid file=" + file + ": " + e.getMessage(), e);
    }
  }

  private void writeTrustFile(String text) throws IOException {
    DurableFiles.replacePublicFile(trustFile, text.getBytes(UTF_8));
  }
}
