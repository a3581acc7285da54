package io.sealstore.client.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.VersionedValue;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LastCommitTest {
  private static final Key FIRST_KEY = Key.of("t", "first");
  private static final Key SECOND_KEY = Key.of("t", "second");

  private final RecentWrites recentWrites = new RecentWrites();
  private final LastCommit lastCommit = new LastCommit(recentWrites);

  @Test
  void returnsEachWriteOfCommit() {
    var random = new SplittableRandom(1);
    for (long position = 1; position <= 2000; position++) {
      var writes = new WriteBuffer();
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        Key key = Key.of("t", "key-" + random.nextInt(20));
        byte[] value = new byte[random.nextInt(1000)];
        random.nextBytes(value);
        if (random.nextInt(5) == 0) {
          writes.delete(key);
        } else {
          writes.put(key, value);
        }
      }

      lastCommit.replaceCommit(writes, position, 0);

      for (Mutation mutation : writes.getMutations()) {
        VersionedValue value = lastCommit.findValues(List.of(mutation.key())).get(0);
        assertThat(value.value()).isEqualTo(mutation.value());
        assertThat(value.version()).isEqualTo(mutation.isDelete() ? 0 : position);
      }
    }
  }

  @Test
  void forgetsEarlierCommit() {
    replaceCommit(1, FIRST_KEY, SECOND_KEY);
    assertThat(lastCommit.findValues(List.of(FIRST_KEY, SECOND_KEY))).hasSize(2);

    replaceCommit(2, FIRST_KEY);

    assertThat(lastCommit.findValues(List.of(FIRST_KEY, SECOND_KEY))).isNull();
  }

  @Test
  void returnsExpiringRecordOnlyWithTimelyExpiryBase() {
    var writes = new WriteBuffer();
    writes.put(FIRST_KEY, new byte[1], Duration.ofMinutes(1));

    lastCommit.replaceCommit(writes, 1, 0);
    assertThat(lastCommit.findValues(List.of(FIRST_KEY))).isNull();

    lastCommit.acceptExpiryBase(5000, 60_000, Duration.ofMinutes(1).toNanos());
    assertThat(lastCommit.findValues(List.of(FIRST_KEY))).isNull();

    lastCommit.acceptExpiryBase(5000, 60_000, Duration.ofSeconds(59).toNanos());
    assertThat(lastCommit.findValues(List.of(FIRST_KEY)).get(0).expiryMillis()).isEqualTo(65_000);
  }

  @Test
  void wastesFewAttemptsOnKeyThatOthersAlwaysChange() {
    replaceCommit(1, FIRST_KEY);
    int matchCount = 0;
    for (int count = 0; count < 1000; count++) {
      if (lastCommit.findValues(List.of(FIRST_KEY)) != null) {
        matchCount++;
        lastCommit.recordResult(/* isHit= */ false);
      }
    }

    assertThat(matchCount).isBetween(2, 10);
  }

  @Test
  void neverReturnsWritesOfOtherClient() {
    replaceCommit(1, FIRST_KEY);
    var otherCommit = new LastCommit(recentWrites);
    for (int count = 1; count < RecentWrites.CAPACITY; count++) {
      otherCommit.replaceCommit(createWrites(FIRST_KEY), 1 + count, 0);
    }
    assertThat(lastCommit.findValues(List.of(FIRST_KEY))).hasSize(1);

    otherCommit.replaceCommit(createWrites(FIRST_KEY), 1000, 0);

    assertThat(lastCommit.findValues(List.of(FIRST_KEY))).isNull();
  }

  @Test
  void returnsCopyThatCallerMayChange() {
    replaceCommit(1, FIRST_KEY);

    lastCommit.findValues(List.of(FIRST_KEY)).get(0).value()[0] = 1;

    assertThat(lastCommit.findValues(List.of(FIRST_KEY)).get(0).value()).containsExactly(0);
  }

  @Test
  void returnsWritesOfEachConcurrentCommitWhenItIsAcknowledged() {
    WriteBuffer firstWrites = createWrites(FIRST_KEY);
    WriteBuffer secondWrites = createWrites(SECOND_KEY);

    lastCommit.replaceCommit(firstWrites, 10, 0);
    assertThat(lastCommit.findValues(List.of(FIRST_KEY)).get(0).version()).isEqualTo(10);
    assertThat(lastCommit.findValues(List.of(SECOND_KEY))).isNull();

    lastCommit.replaceCommit(secondWrites, 20, 0);
    assertThat(lastCommit.findValues(List.of(FIRST_KEY))).isNull();
    assertThat(lastCommit.findValues(List.of(SECOND_KEY)).get(0).version()).isEqualTo(20);
  }

  private void replaceCommit(long position, Key... keys) {
    lastCommit.replaceCommit(createWrites(keys), position, 0);
  }

  private static WriteBuffer createWrites(Key... keys) {
    var writes = new WriteBuffer();
    for (Key key : keys) {
      writes.put(key, new byte[1]);
    }
    return writes;
  }
}
