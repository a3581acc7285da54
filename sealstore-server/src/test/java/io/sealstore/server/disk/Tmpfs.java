package io.sealstore.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;

/** A small file system for one test, which is skipped without the right to mount it. */
final class Tmpfs {
  private Tmpfs() {}

  static void mountFileSystem(Path path, String options) throws Exception {
    var mount = new ProcessBuilder("mount", "-t", "tmpfs", "-o", options, "none", "" + path);
    assumeTrue(mount.start().waitFor() == 0, "mounting a tmpfs needs CAP_SYS_ADMIN");
  }

  static void unmountFileSystem(Path path) throws Exception {
    assertThat(new ProcessBuilder("umount", "" + path).start().waitFor()).isZero();
  }
}
