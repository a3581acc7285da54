package io.sealstore.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerationSizeTest {
  private static final long PLAIN_CHECKPOINT_BYTES = 4L << 30;

  /** A generation starts with its checkpoints and up to 1.5 cycles of twice their plain size. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 100})
  void boundsSeriesAtDocumentedMultipleOfLog(int compressionFactor) {
    long checkpointBytes = PLAIN_CHECKPOINT_BYTES / compressionFactor;
    long initialBytes = checkpointBytes + 3 * PLAIN_CHECKPOINT_BYTES;

    long maxBytes =
        ContinuousBackup.Settings.ofRetention(Duration.ZERO)
            .computeMaxGenerationBytes(checkpointBytes, initialBytes);

    assertThat(maxBytes / (double) (maxBytes - initialBytes)).isBetween(1.0, 1.3);
  }
}
