package io.sealstore.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.OutOfSpaceException;
import io.sealstore.log.disk.ReserveFiles;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a small tmpfs. It is skipped without the right to mount one. */
class OutOfSpaceTest {
  private static final int SIZE_BYTES = 1 << 20;

  @TempDir Path path;

  @Test
  void reportsLackOfBlocksAndOfInodes() throws Exception {
    Tmpfs.mountFileSystem(path, "size=" + SIZE_BYTES + ",nr_inodes=3");
    try {
      var directory = new FileDirectory(path);
      assertThat(ReserveFiles.tryAllocateFile(directory, "large.free", 2 * SIZE_BYTES)).isFalse();
      directory.allocateFile("a.free", SIZE_BYTES);
      assertThat(directory.getFreeBytes()).isZero();

      try (DiskFile file = directory.openFile("file")) {
        assertThatThrownBy(() -> directory.openFile("third"))
            .isInstanceOf(OutOfSpaceException.class);
        ReserveFiles.runWrite(directory, () -> file.write(ByteBuffer.allocate(100), 0));
      }

      assertThat(directory.listFiles()).containsExactly("file");
    } finally {
      Tmpfs.unmountFileSystem(path);
    }
  }
}
