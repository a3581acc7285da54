package io.sealstore.simulator.disk;

import static io.sealstore.simulator.disk.SimulatedDirectory.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
  private static final int SEED_COUNT = 400;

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
      results.add(describeSectors(contents));
    }
    assertThat(results)
        .contains("111", "121", "211", "221", "?11", "1?1")
        .allMatch(result -> result.matches("[12?]{2}1"));
  }

  @Test
  void servesUnwrittenBytesOnlyFromPageCacheAfterFailedSync() throws IOException {
    Set<String> results = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var directory = new SimulatedDirectory(new Simulation(seed));
      DiskFile file = directory.openFile("log");
      fillSectors(file, 1, 1);
      file.sync();
      fillSectors(file, 1, 2);
      directory.failNextSync();
      assertThatThrownBy(file::sync).isInstanceOf(InjectedDiskFault.class);
      file.sync();

      assertThat(readSector(file)).isEqualTo("2");
      String deviceSector = readSector(directory.openUncachedFile("log"));
      directory.evictPageCache();
      assertThat(readSector(file)).isEqualTo(deviceSector);
      results.add(deviceSector);
    }
    assertThat(results).containsExactlyInAnyOrder("1", "2", "?");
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

  private static String readSector(DiskFile file) throws IOException {
    ByteBuffer contents = ByteBuffer.allocate(SECTOR_BYTES);
    file.read(contents, 0);
    return describeSectors(contents);
  }

  /** Returns the value that fills each sector, or "?" for garbage. */
  private static String describeSectors(ByteBuffer contents) {
    var description = new StringBuilder();
    for (int start = 0; start < contents.capacity(); start += SECTOR_BYTES) {
      int end = start + SECTOR_BYTES;
      boolean isFilled =
          Arrays.equals(contents.array(), start, end - 1, contents.array(), start + 1, end);
      description.append(isFilled ? Byte.toString(contents.get(start)) : "?");
    }
    return description.toString();
  }

  private static void fillSectors(DiskFile file, int sectorCount, int value) throws IOException {
    byte[] bytes = new byte[sectorCount * SECTOR_BYTES];
    Arrays.fill(bytes, (byte) value);
    file.write(ByteBuffer.wrap(bytes), 0);
  }
}
