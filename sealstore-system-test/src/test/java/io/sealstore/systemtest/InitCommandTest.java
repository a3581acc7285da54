package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only files are created: no node of these clusters starts, and no host is contacted. */
class InitCommandTest {
  @TempDir Path directory;

  @Test
  void createsPrivateCredentialsAndNeverOverwrites() throws Exception {
    runCommand("init", "--dir", directory, "--hosts=a.invalid,b.invalid,c.invalid").assertSuccess();
    String authority = Files.readString(directory.resolve("authority.pem"));

    runCommand("init", "--dir", directory, "--hosts=a.invalid", "--tolerance=0")
        .assertFailure("cluster.toml exists");

    assertThat(directory.resolve("authority.pem")).hasContent(authority);
    assertThat(loadConfig().nodes())
        .hasSize(11)
        .allMatch(node -> node.address().host().equals(node.failureDomain()));
    for (String name : List.of("authority", "credentials/admin", "credentials/storage-3")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name + ".pem")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(Files.readString(directory.resolve("credentials/ca.crt"))).doesNotContain("PRIVATE");
  }

  @Test
  void doesNotRenewCredentialsOfRemovedNode() throws Exception {
    runCommand("init", "--dir", directory, "--hosts=a.invalid", "--tolerance=0", "--gateways=2")
        .assertSuccess();
    Path clusterFile = directory.resolve("cluster.toml");
    loadConfig().withNodes(loadConfig().nodes().subList(0, 4)).save(clusterFile);
    Path removedFile = directory.resolve("credentials/gateway-2.pem");
    String removedText = Files.readString(removedFile);
    String config = "--config=" + clusterFile;
    runCommand("credentials", "add-authority", "--replace", config).assertSuccess();

    CommandResult renewal = runCommand("credentials", "renew", config);

    assertThat(renewal.assertSuccess())
        .contains("gateway-1.pem", "admin.pem")
        .doesNotContain("gateway-2");
    assertThat(renewal.errorOutput()).contains("Not renewed: node=gateway-2");
    runCommand("credentials", "renew", config, "gateway-2")
        .assertFailure("not in the cluster file");
    runCommand("credentials", "retire-authorities", config)
        .assertFailure("delete file=" + removedFile);
    assertThat(removedFile).hasContent(removedText);
    Files.delete(removedFile);
    runCommand("credentials", "retire-authorities", config).assertSuccess();
  }

  @Test
  void marksLastGatewaysAsElastic() throws Exception {
    String hosts = "--hosts=a.invalid,b.invalid,c.invalid";
    runCommand("init", "--dir", directory, hosts, "--gateways=5", "--elastic-gateways=5")
        .assertFailure("elastic-gateways=5 is not in 0..4");

    runCommand("init", "--dir", directory, hosts, "--gateways=5", "--elastic-gateways=2")
        .assertSuccess();

    assertThat(loadConfig().toTopology().nodes())
        .filteredOn(node -> node.isElastic())
        .extracting(node -> node.id())
        .containsExactly("gateway-4", "gateway-5");
    assertThatIllegalArgumentException()
        .isThrownBy(loadConfig().getNode("storage-1")::toElasticGateway)
        .withMessageContaining("expected only a gateway");
  }

  @Test
  void endsListOfHostsAtNextOption() throws Exception {
    runCommand("init", "--hosts", "a.invalid", "b.invalid", "--tolerance", 0, "--dir", directory)
        .assertSuccess();

    assertThat(loadConfig().tolerance()).isZero();
    assertThat(loadConfig().nodes()).allMatch(node -> node.address().host().endsWith(".invalid"));
  }

  @Test
  void derivesShapeFromHostsOfEachRole() throws Exception {
    runCommand(
            "init",
            "--dir",
            directory,
            "--insecure",
            "--layout-hosts=l1,l2,l3",
            "--storage-hosts=s1,s2,s3,s4,s5,s6,s7",
            "--reader-hosts=r1,r2,r3,r4",
            "--gateway-hosts=g1,g2,g3,g4")
        .assertSuccess();

    ClusterConfig config = loadConfig();
    assertThat(List.of(config.stripes(), config.shards())).containsExactly(2, 2);
    assertThat(config.nodes())
        .extracting(NodeConfig::failureDomain)
        .hasSize(18)
        .doesNotHaveDuplicates();
    assertThat(config.toTopology().getNodes(Role.STORAGE)).hasSize(7);
    assertThat(config.usesTls()).isFalse();
  }

  @Test
  void separatesSequencersFromLayoutServersInLargeCluster() throws Exception {
    runCommand("init", "--dir", directory, "--insecure", "--hosts=a,b,c", "--gateways=100")
        .assertSuccess();

    List<Topology.Node> sequencers = loadConfig().toTopology().getNodes(Role.SEQUENCER);
    assertThat(sequencers).noneMatch(node -> node.hasRole(Role.LAYOUT));
    assertThat(sequencers)
        .extracting(Topology.Node::failureDomain)
        .containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void placesEveryRoleInEverySite() throws Exception {
    runCommand(
            "init",
            "--dir",
            directory,
            "--insecure",
            "--stripes=2",
            "--shards=2",
            "--hosts=a1@a,a2@a,a3@a,b1@b,c1@c,c2@c")
        .assertSuccess();

    Topology topology = loadConfig().toTopology();
    for (String site : List.of("a", "b", "c")) {
      assertThat(topology.getNodeIds(Role.LAYOUT, site)).hasSize(1);
      assertThat(topology.getNodeIds(Role.STORAGE, site)).hasSize(2);
      assertThat(topology.getNodeIds(Role.GATEWAY, site)).hasSize(2);
      assertThat(topology.getNodeIds(Role.READER, site))
          .extracting(id -> topology.getNode(id).shard())
          .containsExactly(0, 1);
    }
    assertThat(topology.nodes()).allMatch(node -> node.failureDomain().equals(node.site()));
  }

  @Test
  void writesNothingForInvalidHosts() throws Exception {
    runCommand("init", "--dir", directory, "--hosts=a@x,b@y,c").assertFailure("have no site");
    runCommand("init", "--dir", directory, "--hosts=a@x,b@y,c@y")
        .assertFailure("distinct failure domains");
    runCommand("init", "--dir", directory, "--hosts=a,b").assertFailure("at least 3 hosts");
    runCommand("init", "--dir", directory, "--hosts=a,b,c:7400").assertFailure("host=\"c:7400\"");

    assertThat(directory).isEmptyDirectory();
  }

  private ClusterConfig loadConfig() {
    return ClusterConfig.load(directory.resolve("cluster.toml"));
  }
}
