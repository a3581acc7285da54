package io.sealstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BucketSetTest {
  @Test
  void returnsExactlyItsBuckets() {
    var buckets = new BitSet();
    IntStream.of(0, 255, 256, 4095).forEach(buckets::set);

    assertThat(BucketSet.of(buckets).streamBuckets()).containsExactly(0, 255, 256, 4095);
    assertThat(BucketSet.ALL.streamBuckets()).hasSize(BucketRange.BUCKET_COUNT);
  }

  @Test
  void rejectsMalformedEncoding() {
    assertThatIllegalArgumentException().isThrownBy(() -> new BucketSet(new byte[1]));
    assertThatIllegalArgumentException().isThrownBy(() -> new BucketSet(new byte[] {16, 0}));
    assertThatIllegalArgumentException().isThrownBy(() -> new BucketSet(new byte[8194]));
  }
}
