package io.sealstore.cli;

import io.sealstore.tools.local.Directories;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.StartupCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code sealstore create-cache}. */
@Command(
    name = "create-cache",
    description = "Store a cache in this installation, with which nodes start faster.")
final class CreateCacheCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    Path cacheFile = Path.of(System.getProperty("sealstore.startupCache"));
    var cluster = new LocalCluster(Directories.createTemporaryDirectory("sealstore-cache-"));
    cluster.stopNodesAtExit(/* shouldDeleteDirectory= */ true);
    StartupCache.createCache(cluster, cacheFile);
    System.out.println("Created " + cacheFile);
    return 0;
  }
}
