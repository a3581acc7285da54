package io.sealstore.tools.security;

import static io.sealstore.transport.security.Credentials.IDENTITY_FILE_SUFFIX;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.PemFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Writes the files of a cluster's certificate authority and of its identities. */
public final class CredentialIssuer {
  public static final String DEFAULT_DIRECTORY = "credentials";

  /** The signing key is next to the cluster file, so copying the credentials does not leak it. */
  public static final String AUTHORITY_FILE = "authority.pem";

  private static final String PRIVATE_MODE = "rw-------";
  private static final String PUBLIC_MODE = "rw-r--r--";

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

  /** Creates what is absent of: an authority, each node's identity, one client per access level. */
  public void issueMissingCredentials() throws IOException {
    Files.createDirectories(directory);
    if (!Files.exists(trustFile) || !Files.exists(authorityFile)) {
      addAuthority();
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

  /** Creates a new identity and returns its file. */
  public Path issueCredentials(String name, Access access) throws IOException {
    boolean isNode = config.nodes().stream().anyMatch(node -> node.id().equals(name));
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
      Identity identity = Identity.fromCertificate(readCertificate(name));
      identities.add(new Identity(name, identity.access()));
    }
    return writeIdentities(identities);
  }

  public List<String> listIdentityNames() throws IOException {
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

  /** Creates the authority that signs from now on, and returns the file of trusted authorities. */
  public Path addAuthority() throws IOException {
    var authority = CertificateAuthority.createAuthority();
    String trusted = Files.exists(trustFile) ? Files.readString(trustFile).strip() + "\n" : "";
    // In this order, an interruption never leaves a signing key that is not trusted.
    replaceFile(trustFile, trusted + authority.formatCertificate(), PUBLIC_MODE);
    replaceFile(authorityFile, authority.formatCertificateAndKey(), PRIVATE_MODE);
    return trustFile;
  }

  /** Stops trusting all authorities but the newest, unless an identity still needs one of them. */
  public Path retireAuthorities() throws IOException {
    CertificateAuthority authority = readAuthority();
    for (String name : listIdentityNames()) {
      if (!readCertificate(name)
          .getIssuerX500Principal()
          .equals(authority.getCertificate().getSubjectX500Principal())) {
        throw new IllegalArgumentException(
            "file=%s is signed by an earlier authority; renew it, or delete it to revoke it"
                .formatted(getIdentityFile(name)));
      }
    }
    replaceFile(trustFile, authority.formatCertificate(), PUBLIC_MODE);
    return trustFile;
  }

  private List<Path> writeIdentities(List<Identity> identities) throws IOException {
    CertificateAuthority authority = readAuthority();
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
      replaceFile(file, authority.issueCertificateAndKey(identity, hosts), PRIVATE_MODE);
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

  private CertificateAuthority readAuthority() throws IOException {
    try {
      return CertificateAuthority.parseAuthority(PemFile.readFile(authorityFile));
    } catch (GeneralSecurityException e) {
      throw new IOException("invalid file=" + authorityFile + ": " + e.getMessage(), e);
    }
  }

  private X509Certificate readCertificate(String name) throws IOException {
    try {
      return PemFile.readFile(getIdentityFile(name)).parseCertificates().getFirst();
    } catch (GeneralSecurityException e) {
      throw new IOException("invalid file=" + getIdentityFile(name) + ": " + e.getMessage(), e);
    }
  }

  /** A running node never reads half a file, and a key is never readable by other users. */
  private static void replaceFile(Path file, String text, String mode) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            file.getParent(),
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    Files.writeString(temporaryFile, text, WRITE, DSYNC);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
  }
}
