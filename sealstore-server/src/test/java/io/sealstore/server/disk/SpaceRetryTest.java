package io.sealstore.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sealstore.log.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceRetryTest {
  private static final int FILE_SYSTEM_BYTES = 1 << 20;

  private final IOException quotaFailure =
      new FileSystemException("file", null, NativeFunctions.getErrorText(NativeFunctions.EDQUOT));

  @Test
  void completesWriteAfterTrialHasFreedItsSpace(@TempDir Path path) throws Exception {
    Tmpfs.mountFileSystem(path, "size=" + FILE_SYSTEM_BYTES);
    try {
      Path trialFile = Files.write(path.resolve("trial"), new byte[FILE_SYSTEM_BYTES * 3 / 4]);
      var directory =
          new FileDirectory(path, () -> assertThat(trialFile.toFile().delete()).isTrue());
      byte[] contents = new byte[FILE_SYSTEM_BYTES / 2];
      new Random(1).nextBytes(contents);

      try (DiskFile file = directory.openFile("log")) {
        file.write(ByteBuffer.wrap(contents), 0);
      }

      assertThat(path.resolve("log")).hasBinaryContent(contents);
    } finally {
      Tmpfs.unmountFileSystem(path);
    }
  }

  @Test
  void failsIfQuotaStaysUsedUp() {
    assertThat(countRetries("btrfs", quotaFailure)).isEqualTo(SpaceRetry.MAX_RETRY_COUNT);
  }

  @Test
  void failsAtOnceAfterOtherErrorOrOnNetworkFileSystem() {
    assertThat(countRetries("btrfs", new IOException("Input/output error"))).isZero();
    assertThat(countRetries("nfs4", quotaFailure)).isZero();
  }

  private static int countRetries(String fileSystemType, IOException failure) {
    var retryCount = new AtomicInteger();
    var retry = new SpaceRetry(() -> fileSystemType, retryCount::incrementAndGet);
    assertThatIOException()
        .isThrownBy(() ->
            retry.runOperation(() -> {
              throw failure;
            }))
        .isSameAs(failure);
    return retryCount.get();
  }
}
