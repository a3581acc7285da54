package io.sealstore.transaction.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Position;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.store.StoreFaults;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestAuditTest extends ReaderFixture {
  @Test
  void keepsReadersThatAgree() {
    cluster = new ReaderCluster(0, 0, 1, 1);
    writeValue(1, KEY, findKey(1));
    cluster.advanceMillis(3000);

    assertThat(cluster.getMetric(0, "reader_digest_comparisons_total")).isPositive();
    assertThat(getReloadCounts(4)).containsOnly(0L);
  }

  @Test
  void reloadsOnlyTheReplicaInTheMinority() {
    cluster = new ReaderCluster(0, 0, 0);
    corruptRecords(1);

    assertThat(getReloadCounts(3)).containsExactly(0L, 1L, 0L);
    assertRepaired(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reloadsBothOfTwoReplicasThatDisagree(int corruptedIndex) {
    cluster = new ReaderCluster(0, 0, 1);
    corruptRecords(corruptedIndex);

    assertThat(getReloadCounts(3)).containsExactly(1L, 1L, 0L);
    assertRepaired(corruptedIndex);
  }

  @Test
  void letsAnotherShardDecideBetweenDifferentVerdicts() {
    cluster = new ReaderCluster(0, 0, 1);
    writeValue(1, KEY);
    // Only reader 0 applies a cancellation of client 2's write at offset 2.
    cluster
        .getState(0)
        .getReplayer()
        .applyBatch(2, encodeCancellation(2), (_, _, _, _, _, _, _, _) -> {});
    cluster.appendNoOp();
    writeValue(1, KEY);
    cluster.advanceMillis(5000);

    assertThat(getReloadCounts(3)).containsExactly(1L, 0L, 0L);
    assertThat(cluster.getState(0).findDigests(3)).isEqualTo(cluster.getState(1).findDigests(3));
  }

  @Test
  void refusesValueThatChangedInMemoryAndReloadsWithoutOtherReader() {
    cluster = new ReaderCluster(0);
    writeValue(4, KEY);
    StoreFaults.flipValueBit(cluster.getState(0).getStore(), KEY);

    assertRefused(createRead(selectAtLeast(0, 0), KEY), Refusal.Reason.UNAVAILABLE);
    cluster.advanceMillis(500);

    assertThat(getReloadCounts(1)).containsExactly(1L);
    ReadReply reply = sendRequest(createRead(selectAtLeast(0, 0), KEY), ReadReply.class);
    assertThat(reply.values().getFirst().value()).isEqualTo(new byte[4]);
  }

  @Test
  void reportsDigestsOfRecentAndFutureOffsets() {
    cluster = new ReaderCluster(0);
    sendMessage(new DigestRequest(1, 1));
    writeValue(1, KEY);
    StateDigests first = takeReply(DigestReply.class).digests();
    writeValue(1, KEY);

    assertThat(sendRequest(new DigestRequest(2, 1), DigestReply.class).digests()).isEqualTo(first);
    StateDigests current = sendRequest(new DigestRequest(3, 0), DigestReply.class).digests();
    assertThat(current.offset()).isEqualTo(2);
    assertThat(current.recordDigest()).isNotEqualTo(first.recordDigest());
    for (int count = 1; count < ReaderCluster.SETTINGS.digestHistorySize(); count++) {
      writeValue(1, KEY);
    }
    sendRequest(new DigestRequest(4, 1), AdminFailure.class);
    sendRequest(new DigestRequest(5, 2), DigestReply.class);
    sendRequest(new DigestRequest(6, -1), AdminFailure.class);
  }

  private static byte[] encodeCancellation(long clientId) {
    var id = new TransactionId(clientId, 0, 1);
    return BatchEntry.encodeEntry(1, 1, List.of(TransactionRecord.ofCancellation(id, 0)));
  }

  private void corruptRecords(int readerIndex) {
    writeValue(1, KEY);
    cluster.getState(readerIndex).getStore().applyMutation(Position.pack(1, 1), KEY, null);
    writeValue(1, KEY.withSortKey(new byte[1]));
    cluster.advanceMillis(5000);
  }

  private void assertRepaired(int readerIndex) {
    assertThat(cluster.getContext(readerIndex).health().isReaderServing).isTrue();
    assertThat(
            cluster
                .getState(readerIndex)
                .getStore()
                .getValue(KEY, Position.getSnapshotAt(2))
                .isPresent())
        .isTrue();
  }

  private List<Long> getReloadCounts(int readerCount) {
    return IntStream.range(0, readerCount)
        .mapToObj(index -> cluster.getMetric(index, "reader_divergences_total"))
        .toList();
  }
}
