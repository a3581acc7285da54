package io.sealstore.client.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.inspect.LogVerification.NodeResult;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.transaction.EntryVerdicts.SkippedRecord;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReplayedOffset;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.protocol.transaction.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogComparisonTest {
  private static final long SEALED_NO_OP_OFFSET = 5;
  private static final long OFFSET = 20;
  private static final byte[] ENTRY = {1};
  private static final byte[] ABSENT = {};
  private static final Group STRIPE = new Group(List.of(new Member("a", 1), new Member("b", 1)));
  private static final Layout LAYOUT =
      new Layout(
          2,
          1,
          10,
          1,
          new Member("a", 1),
          STRIPE,
          List.of(STRIPE),
          List.of(new Segment(1, 1, 10, 1, new long[] {SEALED_NO_OP_OFFSET})));

  private final LogComparison comparison = new LogComparison(LAYOUT, 3);

  @Test
  void reportsMissingCopyOfMemberWithoutDifference() {
    comparison.compareCopies(OFFSET, Map.of("a", ENTRY, "b", ABSENT, "spare", ABSENT));

    assertThat(createResult().consistent()).isTrue();
    assertThat(createResult().nodes())
        .containsExactly(new NodeResult("a", 1, 0, 0, null), new NodeResult("b", 0, 1, 0, null));
  }

  @Test
  void detectsFileWithOtherContentsOrWithoutCopy() {
    var file = new StoredFile(1, 0, ENTRY.length, FileHash.computeHash(ENTRY));
    comparison.compareFile(file, Map.of("a", file.hash()));
    assertThat(createResult().consistent()).isTrue();
    assertThat(createResult().missingFileCopyCount()).isEqualTo(1);

    comparison.compareFile(file, Map.of("a", file.hash(), "b", FileHash.computeHash(ABSENT)));
    comparison.compareFile(file, Map.of());
    assertThat(createResult().differenceCount()).isEqualTo(2);
  }

  @Test
  void detectsDifferentEntryOnFormerMember() {
    comparison.compareCopies(OFFSET, Map.of("a", ENTRY, "b", ENTRY, "spare", new byte[] {2}));
    assertDifference("holds different entries");
  }

  @Test
  void detectsLostEntryOnlyIfEveryNodeAnswered() {
    comparison.compareCopies(OFFSET, Map.of("a", ABSENT, "b", ABSENT));
    assertThat(createResult().consistent()).isTrue();

    comparison.compareCopies(OFFSET, Map.of("a", ABSENT, "b", ABSENT, "spare", ABSENT));
    assertDifference("no storage node has");
  }

  @Test
  void acceptsOtherShardAndReaderWithoutHistory() {
    var restored = new ReplayedOffset(OFFSET, 2, false, false, List.of(), List.of());
    comparison.compareReaders(
        OFFSET, Map.of("r1", createReport(0, 7, 8), "r2", createReport(1, 7, 9), "r3", restored));
    assertThat(createResult().consistent()).isTrue();
  }

  @Test
  void detectsDifferentVerdictDigestsAcrossShards() {
    comparison.compareReaders(
        OFFSET, Map.of("r1", createReport(0, 7, 8), "r2", createReport(1, 6, 9)));
    assertDifference("verdictDigest: {r1=7, r2=6}");
  }

  @Test
  void detectsDifferentRecordsWithinShard() {
    comparison.compareReaders(
        OFFSET, Map.of("r1", createReport(0, 7, 8), "r2", createReport(0, 7, 9)));
    assertDifference("recordDigest of " + BucketRange.ofShard(0, 2));
  }

  @Test
  void detectsDifferentVerdicts() {
    var abort = new SkippedRecord(0, new Outcome(Verdict.CONFLICT, 3, 4));
    var aborted = new ReplayedOffset(OFFSET, 2, false, true, List.of(abort), List.of());
    comparison.compareReaders(OFFSET, Map.of("r1", createReport(0, 7, 8), "r2", aborted));
    assertDifference("verdicts");
  }

  @Test
  void detectsEntryWhereLayoutHasNoOp() {
    var entry = new ReplayedOffset(SEALED_NO_OP_OFFSET, 1, false, true, List.of(), List.of());
    comparison.compareReaders(SEALED_NO_OP_OFFSET, Map.of("r1", entry));
    assertDifference("isNoOp: {(layout)=true, r1=false}");
  }

  @Test
  void detectsBatchThatWasAppliedAtNoOp() {
    var digests = new StateDigests(OFFSET + 1, BucketRange.ALL, 6, 8);
    var noOp = new ReplayedOffset(OFFSET + 1, 2, true, true, List.of(), List.of(digests));
    comparison.compareReaders(OFFSET, Map.of("r1", createReport(0, 7, 8)));
    comparison.compareReaders(OFFSET + 1, Map.of("r1", noOp));
    assertDifference("r1 applied a batch");
  }

  private static ReplayedOffset createReport(int shard, long verdictDigest, long recordDigest) {
    var digests =
        new StateDigests(OFFSET, BucketRange.ofShard(shard, 2), verdictDigest, recordDigest);
    return new ReplayedOffset(OFFSET, 2, false, true, List.of(), List.of(digests));
  }

  private LogVerification createResult() {
    return comparison.createResult(1, OFFSET + 1);
  }

  private void assertDifference(String expectedText) {
    assertThat(createResult().consistent()).isFalse();
    assertThat(createResult().differences()).singleElement().asString().contains(expectedText);
  }
}
