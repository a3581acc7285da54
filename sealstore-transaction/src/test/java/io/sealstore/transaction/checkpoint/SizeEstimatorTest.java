package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import org.junit.jupiter.api.Test;

class SizeEstimatorTest {
  private final SizeEstimator estimator = new SizeEstimator();

  @Test
  void comparesCheckpointWithEstimateBeforeRecordsGrew() {
    estimator.recordChunk(7, 1000);
    estimator.recordChunk(7, 1500);
    estimator.recordManifest(new ManifestHeader(BucketRange.ALL, 7, 0, 750), 2000);

    assertThat(estimator.correctEstimate(2000)).isEqualTo(1500);
  }

  @Test
  void ignoresManifestWhoseChunksWereNotSeen() {
    estimator.recordChunk(5, 1000);
    estimator.recordManifest(new ManifestHeader(BucketRange.ALL, 7, 0, 750), 1000);

    assertThat(estimator.correctEstimate(1000)).isEqualTo(1000);
  }
}
