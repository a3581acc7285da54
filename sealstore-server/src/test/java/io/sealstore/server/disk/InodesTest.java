package io.sealstore.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sealstore.log.storage.file.FileSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses a tmpfs with a limit of inodes. It is skipped without the right to mount one. */
class InodesTest {
  private static final long SIZE_BYTES = 256 << 20;

  @TempDir Path path;

  /** 0 means no limit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void reportsFreeBlocksWhileInodesSuffice(int inodeCount) throws Exception {
    mountFileSystem(inodeCount);
    try {
      assertThat(new FileDirectory(path).getFreeBytes()).isEqualTo(SIZE_BYTES);
    } finally {
      Tmpfs.unmountFileSystem(path);
    }
  }

  @Test
  void reportsNoSpaceWithoutFreeInodes() throws Exception {
    mountFileSystem(/* inodeCount= */ 100);
    try {
      var directory = new FileDirectory(path);
      // The root directory has the first inode.
      for (int index = 1; index < 100; index++) {
        Files.createFile(path.resolve("file-" + index));
      }
      assertThat(directory.getFreeBytes()).isZero();
      assertThatIOException()
          .isThrownBy(() -> directory.openFile("owner"))
          .withMessageContaining("no free inodes");

      directory.deleteFile("file-1");
      assertThat(directory.getFreeBytes()).isBetween(1L, FileSettings.DEFAULT.minFreeBytes());
    } finally {
      Tmpfs.unmountFileSystem(path);
    }
  }

  private void mountFileSystem(int inodeCount) throws Exception {
    Tmpfs.mountFileSystem(path, "size=" + SIZE_BYTES + ",nr_inodes=" + inodeCount);
  }
}
