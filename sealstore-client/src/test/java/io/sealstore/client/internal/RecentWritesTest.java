package io.sealstore.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
  private static final Key FIRST_KEY = Key.of("t", "first");
  private static final Key SECOND_KEY = Key.of("t", "second");

  private record Write(long position, Mutation mutation) {}

  private final RecentWrites recentWrites = new RecentWrites();

  @Test
  void returnsOnlyTheLastWriteWhileBothRingsWrap() {
    var random = new SplittableRandom(1);
    Map<Key, Write> lastWrites = new HashMap<>();
    int matchCount = 0;
    for (long position = 1; position <= 20_000; position++) {
      var writes = new WriteBuffer();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        byte[] value = new byte[random.nextInt(position / 2000 % 2 == 0 ? 8 : 3000)];
        random.nextBytes(value);
        if (random.nextInt(5) == 0) {
          writes.delete(drawKey(random));
        } else {
          writes.put(drawKey(random), value);
        }
      }
      recentWrites.addCommit(position, 0, writes);
      for (Mutation mutation : writes.getMutations()) {
        lastWrites.put(mutation.key(), new Write(position, mutation));
      }

      Key key = drawKey(random);
      RecentWrites.Match match = recentWrites.findMatch(List.of(key));
      if (match != null) {
        matchCount++;
        Write expected = lastWrites.get(key);
        assertThat(match.position()).isEqualTo(expected.position());
        assertThat(match.values().get(0).value()).isEqualTo(expected.mutation().value());
        assertThat(match.values().get(0).version())
            .isEqualTo(expected.mutation().isDelete() ? 0 : expected.position());
      }
    }
    assertThat(matchCount).isGreaterThan(5000);
  }

  @Test
  void matchesKeysOfOneCommitOnly() {
    addCommit(1, FIRST_KEY, SECOND_KEY);
    assertThat(recentWrites.findMatch(List.of(FIRST_KEY, SECOND_KEY))).isNotNull();

    addCommit(2, SECOND_KEY);

    assertThat(recentWrites.findMatch(List.of(FIRST_KEY, SECOND_KEY))).isNull();
    assertThat(recentWrites.findMatch(List.of(FIRST_KEY))).isNotNull();
  }

  @Test
  void forgetsEverythingIfAcknowledgementsArriveOutOfOrder() {
    addCommit(2, FIRST_KEY);
    addCommit(1, FIRST_KEY);

    assertThat(recentWrites.findMatch(List.of(FIRST_KEY))).isNull();
  }

  @Test
  void wastesFewAttemptsOnKeyThatOthersAlwaysChange() {
    addCommit(1, FIRST_KEY);
    int matchCount = 0;
    for (int count = 0; count < 1000; count++) {
      if (recentWrites.findMatch(List.of(FIRST_KEY)) != null) {
        matchCount++;
        recentWrites.recordResult(/* isHit= */ false);
      }
    }

    assertThat(matchCount).isBetween(2, 10);
  }

  private void addCommit(long position, Key... keys) {
    var writes = new WriteBuffer();
    for (Key key : keys) {
      writes.put(key, new byte[1]);
    }
    recentWrites.addCommit(position, 0, writes);
  }

  private static Key drawKey(SplittableRandom random) {
    return Key.of("t", "key-" + random.nextInt(200));
  }
}
