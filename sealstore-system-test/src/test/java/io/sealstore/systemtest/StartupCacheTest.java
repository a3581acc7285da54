package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated(
    "The training node selects free ports, which PortRanges may have reserved for another test.")
class StartupCacheTest {
  @Test
  void createsCacheThatNodesMap(@TempDir Path directory) throws Exception {
    String output =
        CommandResult.runProcess(CommandResult.createCommand("create-cache")).assertSuccess();
    Path cacheFile = Path.of(output.strip().substring("Created ".length()));
    var cluster = new LocalCluster(directory);
    try {
      cluster.startNodes(LocalTopology.createDefault(0).withFreePorts(), _ -> {});

      long pid = cluster.getNodeProcess("reader-1").findProcess().orElseThrow().pid();
      assertThat(Files.readString(Path.of("/proc/" + pid + "/maps")))
          .contains(cacheFile.toString());
    } finally {
      cluster.stopNodes();
      Files.delete(cacheFile);
    }
  }
}
