package io.sealstore.log.layout.reconfiguration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.Fixtures;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rule 5. */
class SealMergeTest {
  private static final Group STRIPE = Fixtures.createGroup("a", "b", "c");
  private static final Layout LAYOUT = Fixtures.createLayout(1, 1, List.of(STRIPE));

  @Test
  void mergesRunsOfTrillionOffsets() {
    long count = 1_000_000_000_000L;
    Sealed ahead = createReply("a", 1, count - 1, new long[] {1, 1, count, count + 2, 1, 1}, 7);
    Sealed behind = createReply("b", 1, 0, new long[] {1, 1, 1000});

    var merge = new SealMerge(LAYOUT, List.of(List.of(ahead, behind)), /* witnessedOffset= */ 1);

    assertThat(merge.getCopies())
        .extracting(SealMerge.Copy::offset)
        .containsExactly(count - 1, count, count + 2);
    assertThat(createNextLayout(merge).startOffset()).isEqualTo(count + 3);
    assertThat(createNextLayout(merge).sealedSegments().getFirst().noOpOffsets())
        .containsExactly(7, count + 1);
  }

  /** An interrupted swap has copied the offsets 1 and 3 of stripe 1 to a member of stripe 0. */
  @Test
  void countsNoEntriesOfOtherStripeAsHeld() {
    Layout layout =
        Fixtures.createLayout(1, 1, List.of(STRIPE, Fixtures.createGroup("d", "e", "f")));
    long[] runs = {1, 2, 2};
    var merge =
        new SealMerge(
            layout,
            List.of(
                List.of(createReply("a", 1, 0, runs), createReply("b", 1, 0, new long[0])),
                List.of(createReply("d", 1, 0, runs), createReply("e", 1, 0, runs))),
            /* witnessedOffset= */ 1);

    assertThat(merge.getCopies()).isEmpty();
    assertThat(merge.getNoOpCount()).isOne();
  }

  @Test
  void refusesWhenReleasedOffsetIsMissing() {
    var merge =
        new SealMerge(
            LAYOUT,
            List.of(
                List.of(
                    createReply("a", 1, 4, new long[] {1, 1, 2}),
                    createReply("b", 1, 0, new long[0]))),
            /* witnessedOffset= */ 1);

    assertThat(merge.findRefusal().orElseThrow().cause()).contains("offset=3");
  }

  @ParameterizedTest
  @CsvSource({
    "a-c, 2, a-c, 2, a--, 0, offset=2",
    "ab-, 3, ab-, 3, a--, 0, offset=3",
    "a-c, 2, a-c, 0, a-c, 0,",
    "a-c, 2, ab-, 3, ---, 0,",
    "-b-d, 1, a--d, 2, ----, 0,",
    "a-c, 2, a-c, 0, , 0, offset=2"
  })
  void refusesOnlyIfQuorumMayHaveLostAbsentOffset(
      String first,
      long firstLostOffset,
      String second,
      long secondLostOffset,
      @Nullable String third,
      long thirdLostOffset,
      @Nullable String expectedCause) {
    List<Sealed> replies = new ArrayList<>();
    replies.add(createDamagedReply("a", first, firstLostOffset));
    replies.add(createDamagedReply("b", second, secondLostOffset));
    if (third != null) {
      replies.add(createDamagedReply("c", third, thirdLostOffset));
    }

    var refusal = new SealMerge(LAYOUT, List.of(replies), /* witnessedOffset= */ 1).findRefusal();

    if (expectedCause == null) {
      assertThat(refusal).isEmpty();
    } else {
      assertThat(refusal.orElseThrow().cause()).contains(expectedCause);
    }
  }

  @Test
  void dropsTrimmedAndEmptySegments() {
    Layout layout =
        Fixtures.createLayout(
            3,
            20,
            List.of(STRIPE),
            new Segment(1, 1, 10, 1, new long[0]),
            new Segment(2, 10, 20, 1, new long[] {11, 15}));

    Layout next =
        createNextLayout(
            new SealMerge(
                layout,
                List.of(List.of(createReply("a", 12, 0, new long[0]))),
                /* witnessedOffset= */ 1));

    assertThat(next.trimOffset()).isEqualTo(12);
    assertThat(next.startOffset()).isEqualTo(20);
    assertThat(next.sealedSegments()).extracting(Segment::epoch).containsExactly(2L);
    assertThat(next.sealedSegments().getFirst().noOpOffsets()).containsExactly(15);
  }

  @Test
  void keepsOnlyNewestEpochEnds() {
    Layout layout = LAYOUT;
    for (int count = 0; count <= LogHistory.MAX_TIMELINE_COUNT; count++) {
      var merge =
          new SealMerge(
              layout,
              List.of(List.of(createReply("a", 1, 0, new long[0]))),
              /* witnessedOffset= */ 1);
      merge.endTimeline();
      layout = createNextLayout(merge);
    }

    assertThat(layout.history().timelines())
        .extracting(timeline -> timeline.firstEpoch() - 1)
        .containsExactlyElementsOf(LongStream.range(2, layout.epoch()).boxed().toList());
  }

  @Test
  void agreesWithRuleAppliedToEachOffset() {
    var random = new SplittableRandom(5);
    for (int round = 0; round < 2000; round++) {
      int stripeCount = random.nextInt(1, 4);
      List<List<Sealed>> replies = new ArrayList<>();
      for (int stripeIndex = 0; stripeIndex < stripeCount; stripeIndex++) {
        replies.add(new ArrayList<>());
        for (String nodeId : STRIPE.getNodeIds().subList(0, random.nextInt(2, 4))) {
          replies.getLast().add(createRandomReply(random, nodeId, stripeIndex, stripeCount));
        }
      }
      checkMerge(Fixtures.createLayout(1, 1, Collections.nCopies(stripeCount, STRIPE)), replies);
    }
  }

  private static void checkMerge(Layout layout, List<List<Sealed>> replies) {
    long trimOffset =
        replies.stream().flatMap(List::stream).mapToLong(Sealed::trimOffset).max().orElseThrow();
    long endOffset = trimOffset;
    List<Long> noOps = new ArrayList<>();
    List<SealMerge.Copy> copies = new ArrayList<>();
    for (long offset = trimOffset; offset < 200; offset++) {
      long current = offset;
      List<Sealed> stripe = replies.get(Layout.getStripeIndex(offset, replies.size()));
      boolean hasMarker =
          stripe.stream()
              .anyMatch(reply ->
                  Arrays.stream(reply.markerOffsets()).anyMatch(marker -> marker == current));
      List<String> holderIds =
          stripe.stream()
              .filter(reply -> hasEntry(reply, current))
              .map(reply -> reply.replica().nodeId())
              .toList();
      endOffset = hasMarker || !holderIds.isEmpty() ? offset + 1 : endOffset;
      if (hasMarker || holderIds.isEmpty()) {
        noOps.add(offset);
      } else if (holderIds.size() == 1) {
        copies.add(new SealMerge.Copy(offset, holderIds));
      }
    }

    var merge = new SealMerge(layout, replies, /* witnessedOffset= */ 1);

    Layout next = createNextLayout(merge);
    assertThat(next.startOffset()).isEqualTo(endOffset);
    assertThat(
            next.sealedSegments().stream()
                .flatMapToLong(segment -> Arrays.stream(segment.noOpOffsets())))
        .containsExactlyElementsOf(
            noOps.stream().filter(offset -> offset < next.startOffset()).toList());
    assertThat(merge.getCopies()).containsExactlyInAnyOrderElementsOf(copies);
  }

  private static boolean hasEntry(Sealed reply, long offset) {
    long[] runs = reply.entryRuns();
    return IntStream.range(0, runs.length / 3)
        .anyMatch(run ->
            LongStream.range(0, runs[3 * run + 2])
                .anyMatch(step -> runs[3 * run] + step * runs[3 * run + 1] == offset));
  }

  private static Sealed createRandomReply(
      SplittableRandom random, String nodeId, int stripeIndex, int stripeCount) {
    LongStream.Builder runs = LongStream.builder();
    for (int count = random.nextInt(4); count > 0; count--) {
      runs.add(stripeIndex + stripeCount * random.nextLong(1, 20))
          .add(stripeCount * random.nextLong(1, 3))
          .add(random.nextLong(1, 10));
    }
    long[] markers =
        random
            .longs(random.nextInt(3), 1, 30)
            .map(step -> stripeIndex + stripeCount * step)
            .toArray();
    return createReply(nodeId, random.nextLong(1, 8), 0, runs.build().toArray(), markers);
  }

  private static Sealed createReply(
      String nodeId, long trimOffset, long releasedOffset, long[] runs, long... markers) {
    return new Sealed(
        1,
        Fixtures.createMember(nodeId),
        new long[] {1},
        1,
        trimOffset,
        releasedOffset,
        runs,
        markers,
        0);
  }

  /** Each letter of {@code offsets} is an entry, and each dash a missing one, from offset 1. */
  private static Sealed createDamagedReply(String nodeId, String offsets, long lostOffset) {
    long[] runs =
        LongStream.range(0, offsets.length())
            .filter(index -> offsets.charAt((int) index) != '-')
            .flatMap(index -> LongStream.of(index + 1, 1, 1))
            .toArray();
    return new Sealed(
        1, Fixtures.createMember(nodeId), new long[] {1}, 1, 1, 0, runs, new long[0], lostOffset);
  }

  private static Layout createNextLayout(SealMerge merge) {
    return merge.createNextLayout(Membership.of(LAYOUT));
  }
}
