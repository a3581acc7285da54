package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.TransactionOptions;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers can need longer than a call's default timeout to load their shard. */
class ExportOutageTest {
  @TempDir Path directory;

  @Test
  void exportsTableOnceItsReaderHasRestarted() throws Exception {
    Path file = directory.resolve("seats.jsonl");
    try (var cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 0)) {
      cluster.runSubcommand("put", "seat", "section-1", "--value=sold").assertSuccess();
      cluster.killNode("reader-1");

      var export = new FutureTask<>(() -> cluster.runSubcommand("export", "seat", "--to", file));
      Thread.startVirtualThread(export);
      Thread.sleep(TransactionOptions.DEFAULT.timeout().plusSeconds(2));
      cluster.startNodes();

      export.get().assertSuccess();
      assertThat(file).content().contains("sold");
    }
  }
}
