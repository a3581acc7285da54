package io.sealstore.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private final Backoff backoff = new Backoff(5, 30);

  @Test
  void doublesUpToMaximum() {
    assertThat(IntStream.range(-1, 5).mapToLong(backoff::getDelayNanos))
        .containsExactly(5L, 5L, 10L, 20L, 30L, 30L);
    assertThat(LongStream.iterate(0, backoff::getNextDelayNanos).limit(6))
        .containsExactly(0L, 5L, 10L, 20L, 30L, 30L);
    assertThat(Backoff.ofDoublings(5, 2)).isEqualTo(new Backoff(5, 20));
  }

  @Test
  void staysAtMaximumAfterAnyNumberOfFailures() {
    assertThat(backoff.hasReachedMaximum(2)).isFalse();
    assertThat(IntStream.range(3, 200)).allMatch(backoff::hasReachedMaximum);
  }

  @Test
  void drawsEveryDelayBelowBound() {
    var random = new SplittableRandom(1);

    assertThat(LongStream.generate(() -> backoff.drawDelayNanos(random, 1)).limit(1000))
        .hasSameElementsAs(LongStream.range(0, 10).boxed().toList());
  }

  @Test
  void rejectsInvalidRange() {
    assertThatIllegalArgumentException().isThrownBy(() -> new Backoff(0, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new Backoff(2, 1));
  }
}
