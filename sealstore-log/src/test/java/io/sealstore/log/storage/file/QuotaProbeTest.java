package io.sealstore.log.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.MemoryDirectory;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A trial gets nothing while that of another replica holds the rest of their quota. */
class QuotaProbeTest {
  private static final long QUOTA_BYTES = 1500;
  private static final long RESERVE_BYTES = 1000;

  private final MemoryDirectory directory = new MemoryDirectory();
  private final QuotaProbe probe = new QuotaProbe(/* seed= */ 1);

  @Test
  void keepsKnownLimitAfterOverlappingTrial() throws IOException {
    directory.allocatableBytes = QUOTA_BYTES;
    assertThat(pollFreeBytes(/* usedBytes= */ 0)).isEqualTo(QUOTA_BYTES);
    directory.allocatableBytes = 0;

    for (int pollCount = 0; pollCount < 200; pollCount++) {
      probe.recordFullDisk();
      assertThat(pollFreeBytes(/* usedBytes= */ 0)).isEqualTo(QUOTA_BYTES);
    }
  }

  @Test
  void repeatsOverlappingFirstTrialWhileLogGrows() throws IOException {
    directory.allocatableBytes = 0;
    long freeBytes = pollFreeBytes(/* usedBytes= */ 0);
    assertThat(freeBytes).isEqualTo(RESERVE_BYTES);

    for (int usedBytes = 1; usedBytes <= 20; usedBytes++) {
      directory.allocatableBytes = QUOTA_BYTES - usedBytes;
      freeBytes = pollFreeBytes(usedBytes);
    }

    assertThat(freeBytes).isEqualTo(QUOTA_BYTES - 20);
  }

  /** A trial takes the rest of the quota for a moment, which can fail the write of any replica. */
  @Test
  void triesConfirmedQuotaAgainOnlyAfterDiskWasFull() throws IOException {
    directory.allocatableBytes = QUOTA_BYTES;
    assertThat(pollWhileIdle()).isEqualTo(QUOTA_BYTES);
    directory.allocatableBytes = QUOTA_BYTES + 100;
    assertThat(pollWhileIdle()).isEqualTo(QUOTA_BYTES);

    probe.recordFullDisk();

    assertThat(pollWhileIdle()).isEqualTo(QUOTA_BYTES + 100);
  }

  @Test
  void findsRaisedQuotaWhileFullDiskStoresDeletes() throws IOException {
    directory.allocatableBytes = QUOTA_BYTES;
    assertThat(pollWhileIdle()).isEqualTo(QUOTA_BYTES);
    directory.allocatableBytes = 100 * QUOTA_BYTES;

    long freeBytes = 0;
    for (int usedBytes = 1; usedBytes <= 60; usedBytes++) {
      probe.recordFullDisk();
      freeBytes = pollFreeBytes(usedBytes);
    }

    assertThat(freeBytes).isGreaterThan(QUOTA_BYTES);
  }

  private long pollWhileIdle() throws IOException {
    for (int pollCount = 0; pollCount < 200; pollCount++) {
      pollFreeBytes(/* usedBytes= */ 0);
    }
    return pollFreeBytes(/* usedBytes= */ 0);
  }

  private long pollFreeBytes(long usedBytes) throws IOException {
    return probe.limitFreeBytes(directory, /* freeBytes= */ 1 << 20, usedBytes, RESERVE_BYTES);
  }
}
