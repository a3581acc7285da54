package io.sealstore.client.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.Validity;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTrackerTest {
  /** A gateway of an earlier version returns an overdue record on full disks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsCommitByUntrackedReadOnlyIfItIsOverdue(boolean isOverdue) {
    long expiryMillis = 5000;
    var time = new ReadTime(isOverdue ? 7000 : 4000, 3000, expiryMillis, expiryMillis, false);
    var reads = new ReadTracker();

    reads.addReply(time);
    reads.addExpiry(Key.of("hold", "1"), expiryMillis, time, /* isTracked= */ false);

    assertThat(reads.createReadSet().getValidUntilMillis())
        .isEqualTo(isOverdue ? expiryMillis : Validity.NEVER);
  }
}
