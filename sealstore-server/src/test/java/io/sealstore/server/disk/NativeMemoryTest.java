package io.sealstore.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JDK leaks until malloc returns an aligned block, which a fixed mmap threshold prevents. */
class NativeMemoryTest {
  @Test
  void retainsNoNativeMemoryAfterBlockWritesOfHeapBuffers(@TempDir Path dataDirectory)
      throws IOException {
    byte[] bytes = new byte[(1 << 20) + Directory.BLOCK_BYTES];
    new Random(1).nextBytes(bytes);
    try (DiskFile file = new FileDirectory(dataDirectory).openFileForBlockWrites("file")) {
      long initialKibibytes = readResidentKibibytes();
      for (int count = 0; count < 256; count++) {
        file.write(ByteBuffer.wrap(bytes), 0);
      }
      assertThat(readResidentKibibytes() - initialKibibytes).isLessThan(128 << 10);
    }
    assertThat(dataDirectory.resolve("file")).hasBinaryContent(bytes);
  }

  private static long readResidentKibibytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("RssAnon:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
