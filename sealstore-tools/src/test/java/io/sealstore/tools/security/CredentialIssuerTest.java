package io.sealstore.tools.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator fetches the offline copy of the authority from before its replacement. */
class CredentialIssuerTest {
  private static final List<String> NAMES = List.of("admin", "node", "read-only", "read-write");

  @TempDir Path directory;
  private CredentialIssuer issuer;
  private String earlierAuthority;
  private String earlierTrustedAuthorities;

  @BeforeEach
  void addSecondAuthority() throws IOException {
    Path clusterFile = directory.resolve("cluster.toml");
    int closedPort;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      closedPort = socket.getLocalPort();
    }
    Files.writeString(
        clusterFile,
        """
        cluster_id = "test"
        tolerance = 0
        stripes = 1
        shards = 1
        credentials_directory = "credentials"

        [[nodes]]
        id = "node"
        address = "127.0.0.1:%d"
        roles = ["layout", "sequencer", "storage", "reader", "gateway"]
        data_directory = "data"
        shard = 0
        """
            .formatted(closedPort));
    issuer = new CredentialIssuer(clusterFile, ClusterConfig.load(clusterFile));
    issuer.issueMissingCredentials();
    earlierAuthority = Files.readString(directory.resolve("authority.pem"));
    earlierTrustedAuthorities = Files.readString(directory.resolve("credentials/ca.crt"));
    issuer.addAuthority();
  }

  @Test
  void signsNothingWithRetiredAuthority() throws IOException {
    issuer.renewCredentials(NAMES);
    issuer.retireAuthorities();
    Path identityFile = directory.resolve("credentials/admin.pem");
    String identity = Files.readString(identityFile);
    Files.writeString(directory.resolve("authority.pem"), earlierAuthority);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> issuer.renewCredentials(NAMES))
        .withMessageContainingAll("authority.pem", "ca.crt");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> issuer.issueCredentials("reports", Access.READ_ONLY));
    assertThat(identityFile).hasContent(identity);
    assertThat(directory.resolve("credentials/reports.pem")).doesNotExist();
  }

  @Test
  void addsNoAuthorityToTrustFileThatLacksIssuerOfIdentities() throws IOException {
    Path trustFile = directory.resolve("credentials/ca.crt");
    issuer.renewCredentials(NAMES);
    Files.writeString(trustFile, earlierTrustedAuthorities);

    assertThatIllegalArgumentException()
        .isThrownBy(issuer::addAuthority)
        .withMessageContainingAll("admin.pem", "ca.crt");
    assertThat(trustFile).hasContent(earlierTrustedAuthorities);
    Files.delete(trustFile);
    assertThatIllegalArgumentException().isThrownBy(issuer::addAuthority);
  }

  @Test
  void requestsTrustFileOfNodeForOutdatedDirectory() throws IOException {
    Path trustFile = directory.resolve("credentials/ca.crt");
    String nodeAuthorities = Files.readString(trustFile);
    Files.writeString(trustFile, earlierTrustedAuthorities);

    assertThatIllegalArgumentException()
        .isThrownBy(issuer::addAuthority)
        .withMessageContainingAll("authority.pem", "first copy ca.crt from a node");
    assertThat(trustFile).hasContent(earlierTrustedAuthorities);

    Files.writeString(trustFile, nodeAuthorities);
    assertThat(issuer.addAuthority()).content().startsWith(nodeAuthorities.strip());
  }

  @Test
  void addsNoAuthorityToOutdatedDirectoryWithoutSigningKey() throws Exception {
    Path trustFile = directory.resolve("credentials/ca.crt");
    Files.writeString(trustFile, earlierTrustedAuthorities);
    Files.delete(directory.resolve("authority.pem"));
    var rotation = new AuthorityRotation(directory.resolve("cluster.toml"), _ -> {});

    assertThatIllegalArgumentException()
        .isThrownBy(rotation::addAuthority)
        .withMessageContaining("may be outdated");
    assertThat(trustFile).hasContent(earlierTrustedAuthorities);

    assertThat(rotation.replaceAuthorities())
        .content()
        .containsOnlyOnce("BEGIN")
        .doesNotContain(earlierTrustedAuthorities.strip());
    assertThat(rotation.renewCredentials(NAMES)).hasSameSizeAs(NAMES);
  }

  @Test
  void addsNoAuthorityToEmptiedDirectory() throws IOException {
    Files.move(directory.resolve("credentials"), directory.resolve("moved"));
    Path credentials = Files.createDirectory(directory.resolve("credentials"));

    assertThatIllegalArgumentException().isThrownBy(issuer::addAuthority);
    assertThat(credentials).isEmptyDirectory();
  }

  @Test
  void replacesTruncatedSigningKeyAfterItsRemoval() throws IOException {
    Files.writeString(directory.resolve("authority.pem"), earlierAuthority.substring(0, 100));
    assertThatIOException()
        .isThrownBy(issuer::addAuthority)
        .withMessageContaining("remove any authority.pem");

    Files.delete(directory.resolve("authority.pem"));
    issuer.addAuthority();
    assertThat(issuer.renewCredentials(NAMES)).hasSameSizeAs(NAMES);
  }

  /** The earlier authority's certificates are those that the replacement is to revoke. */
  @Test
  void keepsNewestAuthorityIfEarlierOneHasRenewedAllIdentities() throws IOException {
    Files.writeString(directory.resolve("authority.pem"), earlierAuthority);
    issuer.renewCredentials(NAMES);
    Path trustFile = directory.resolve("credentials/ca.crt");
    String trustedAuthorities = Files.readString(trustFile);

    assertThatIllegalArgumentException()
        .isThrownBy(issuer::retireAuthorities)
        .withMessageContaining("not the newest");
    assertThat(trustFile).hasContent(trustedAuthorities);
  }
}
