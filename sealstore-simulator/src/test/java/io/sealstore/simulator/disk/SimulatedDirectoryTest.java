package io.sealstore.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.DiskFile;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDirectoryTest {
  private static final int SECTOR_BYTES = 512;
  private static final int SEED_COUNT = 100;

  @Test
  void keepsAnySubsetOfUnsyncedSectors() throws IOException {
    Set<String> results = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var directory = new SimulatedDirectory(new Simulation(seed));
      DiskFile file = directory.openFile("log");
      fillSectors(file, 3, 1);
      file.sync();
      directory.sync();
      fillSectors(file, 2, 2);

      directory.losePower();

      ByteBuffer contents = ByteBuffer.allocate(3 * SECTOR_BYTES);
      directory.openFile("log").read(contents, 0);
      results.add(
          "" + contents.get(0) + contents.get(SECTOR_BYTES) + contents.get(2 * SECTOR_BYTES));
    }
    assertThat(results).containsExactlyInAnyOrder("111", "121", "211", "221");
  }

  @Test
  void keepsOrLosesUnsyncedRenameAsAWhole() throws IOException {
    Set<List<String>> results = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var directory = new SimulatedDirectory(new Simulation(seed));
      directory.openFile("old").close();
      directory.sync();
      directory.renameFile("old", "new");

      directory.losePower();

      results.add(directory.listFiles());
    }
    assertThat(results).containsExactlyInAnyOrder(List.of("old"), List.of("new"));
  }

  private static void fillSectors(DiskFile file, int sectorCount, int value) throws IOException {
    byte[] bytes = new byte[sectorCount * SECTOR_BYTES];
    Arrays.fill(bytes, (byte) value);
    file.write(ByteBuffer.wrap(bytes), 0);
  }
}
