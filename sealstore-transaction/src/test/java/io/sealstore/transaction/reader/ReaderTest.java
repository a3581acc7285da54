package io.sealstore.transaction.reader;

import static io.sealstore.Position.getSnapshotAt;
import static io.sealstore.protocol.transaction.SnapshotSelector.ofExact;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.Refusal.Reason;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.ReaderMessage.PollReader;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.protocol.message.ReaderMessage.ShardScan;
import io.sealstore.protocol.message.ReaderMessage.ShardTableScan;
import io.sealstore.protocol.message.ReaderMessage.ShardValidate;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TableRow;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.reader.ReaderCluster.TestPeer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReaderTest extends ReaderFixture {
  private static final Key[] SORTED_KEYS =
      IntStream.range(0, 5)
          .mapToObj(index -> KEY.withSortKey(new byte[] {(byte) index}))
          .toArray(Key[]::new);

  @BeforeEach
  void startCluster() {
    cluster = new ReaderCluster(0, 1);
  }

  @Test
  void readsAtTheNewestOrAtAnExactSnapshot() {
    writeValue(1, KEY, findKey(1));
    writeValue(2, KEY);

    ReadReply newest = sendRequest(createRead(selectAtLeast(0, 0), KEY), ReadReply.class);
    ReadReply exact = sendRequest(createRead(ofExact(getSnapshotAt(1)), KEY), ReadReply.class);

    assertThat(newest.snapshot()).isEqualTo(getSnapshotAt(2));
    assertThat(newest.values().getFirst().value()).hasSize(2);
    assertThat(exact.values().getFirst().version()).isEqualTo(Position.pack(1, 0));
    assertThat(exact.values().getFirst().value()).hasSize(1);
    assertThat(cluster.getMetric(0, "reader_records")).isEqualTo(1);
    assertThat(cluster.getMetric(0, "replay_commits_total")).isEqualTo(2);
    assertThat(cluster.getContext(0).health().appliedOffset).isEqualTo(2);
  }

  @Test
  void waitsForThePositionUntilTheTimeout() {
    sendMessage(createRead(selectAtLeast(Position.pack(1, 0), 0), KEY));
    sendMessage(createRead(selectAtLeast(Position.pack(2, 0), 0), KEY));
    cluster.advanceMillis(500);
    assertThat(gateway.messages).isEmpty();

    writeValue(1, KEY);
    assertThat(takeReply(ReadReply.class).values().getFirst().isPresent()).isTrue();
    cluster.advanceMillis(600);
    assertThat(takeReply(Refusal.class).reason()).isEqualTo(Reason.UNAVAILABLE);
  }

  @Test
  void waitsBrieflyForThePreferredPosition() {
    sendMessage(createRead(selectAtLeast(0, Position.pack(1, 0)), KEY));
    sendMessage(createRead(selectAtLeast(0, Position.pack(9, 0)), KEY));

    writeValue(1, KEY);
    assertThat(takeReply(ReadReply.class).snapshot()).isEqualTo(getSnapshotAt(1));
    cluster.advanceMillis(95);
    assertThat(takeReply(ReadReply.class).snapshot()).isEqualTo(getSnapshotAt(1));
  }

  @Test
  void refusesInvalidRequests() {
    writeValue(1, KEY);
    var fresh = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);

    assertRefused(createRead(ofExact(Position.pack(1, 0)), KEY), Reason.INVALID_REQUEST);
    assertRefused(createRead(ofExact(-1), KEY), Reason.INVALID_REQUEST);
    assertRefused(createRead(fresh, KEY), Reason.INVALID_REQUEST);
    assertRefused(createRead(selectAtLeast(0, 0), KEY, findKey(1)), Reason.UNAVAILABLE);
    assertRefused(createScan(findKey(1)), Reason.UNAVAILABLE);
    assertRefused(createTableScan("t", 1, new byte[0]), Reason.UNAVAILABLE);
    assertRefused(createTableScan("$system", 0, new byte[0]), Reason.INVALID_REQUEST);
    for (int tokenSize : new int[] {3, 9, 20}) {
      assertRefused(createTableScan("t", 0, new byte[tokenSize]), Reason.INVALID_REQUEST);
    }
  }

  @Test
  void refusesASnapshotWhoseVersionsExceededTheUndoLog() {
    for (int count = 0; count < 4; count++) {
      writeValue(2000, KEY);
    }

    assertRefused(createRead(ofExact(getSnapshotAt(1)), KEY), Reason.SNAPSHOT_TOO_OLD);
    sendRequest(createRead(ofExact(getSnapshotAt(3)), KEY), ReadReply.class);
  }

  @Test
  void boundsReplies() {
    writeValue(600, SORTED_KEYS);

    ReadReply read = sendRequest(createRead(selectAtLeast(0, 0), SORTED_KEYS), ReadReply.class);
    ScanReply scan = sendRequest(createScan(KEY), ScanReply.class);

    assertThat(read.values())
        .map(VersionedValue::isOmitted)
        .containsExactly(false, false, true, true, true);
    assertThat(scan.rows()).hasSize(2);
    assertThat(scan.hasMore()).isTrue();
  }

  @Test
  void refusesWhileAQueueIsFull() {
    gateway.queuedBytes = ReaderCluster.SETTINGS.maxQueuedBytes();
    assertRefused(createRead(selectAtLeast(0, 0), KEY), Reason.OVERLOADED);
    gateway.queuedBytes = 0;
    for (int count = 0; count < 100; count++) {
      cluster.deliverMessage(0, new TestPeer(), createRead(ofExact(getSnapshotAt(1)), KEY));
    }
    assertRefused(createRead(ofExact(getSnapshotAt(1)), KEY), Reason.OVERLOADED);
    // Requests for a position that never comes must not displace those that need no wait.
    sendRequest(createRead(selectAtLeast(0, 0), KEY), ReadReply.class);

    writeValue(1, KEY);
    sendMessage(createRead(ofExact(getSnapshotAt(2)), KEY));
    assertThat(gateway.messages).isEmpty();
  }

  @Test
  void validatesReadsOfAnotherShardAfterTheBarrier() {
    var reads = new ReadSet(new long[] {findKey(1).getHash()}, List.of());
    var request = new ValidateRequest(1, Priority.NORMAL, getSnapshotAt(0), reads);
    sendMessage(new ShardValidate(1, getSnapshotAt(1), request));

    writeValue(1, findKey(1));

    ValidateReply reply = takeReply(ValidateReply.class);
    assertThat(reply.snapshot()).isEqualTo(getSnapshotAt(1));
    assertThat(reply.outcome().verdict()).isEqualTo(Verdict.CONFLICT);
  }

  @Test
  void sendsVerdictsToTheNewestConnectionOfTheSubscribedIncarnation() {
    var oldConnection = new TestPeer();
    var otherGateway = new TestPeer();
    cluster.deliverMessage(0, oldConnection, new PollReader(GATEWAY_INCARNATION, true));
    cluster.deliverMessage(0, otherGateway, new PollReader(GATEWAY_INCARNATION + 1, true));
    sendRequest(new PollReader(GATEWAY_INCARNATION, true), ReaderProgress.class);
    cluster.getContext(0).environment().deliverDisconnect(oldConnection);

    writeValue(1, KEY);
    var committed = new Outcome(Verdict.COMMITTED, Position.pack(1, 0), 0);
    assertThat(takeReply(Verdicts.class))
        .isEqualTo(new Verdicts(1, 1, List.of(committed), /* logTimeMillis= */ 0));
    assertThat(otherGateway.messages).hasOnlyElementsOfType(ReaderProgress.class);

    sendRequest(new PollReader(GATEWAY_INCARNATION, false), ReaderProgress.class);
    writeValue(1, KEY);
    assertThat(gateway.messages).isEmpty();
  }

  @Test
  void stopsServingWhileFarBehind() {
    cluster.isStorageReachable = false;
    writeValue(1, KEY);
    cluster.advanceMillis(1100);
    assertThat(sendRequest(new PollReader(1, false), ReaderProgress.class).isServing()).isFalse();
    assertThat(cluster.getContext(0).health().isReaderServing).isFalse();
    assertRefused(createRead(selectAtLeast(0, 0), KEY), Reason.UNAVAILABLE);

    cluster.isStorageReachable = true;
    cluster.advanceMillis(5000);
    assertThat(sendRequest(new PollReader(1, false), ReaderProgress.class))
        .isEqualTo(
            new ReaderProgress(
                getSnapshotAt(1),
                true,
                false,
                BucketRange.ofShard(0, 2),
                /* logTimeMillis= */ 0,
                /* dueMillis= */ Long.MAX_VALUE,
                /* isLoading= */ false));
  }

  @Test
  void tableScanRenewsItsSnapshotUntilItEnds() {
    writeValue(1000, SORTED_KEYS);
    writeValue(1, SORTED_KEYS[4], KEY);
    List<TableRow> rows = new ArrayList<>();
    byte[] token = {};
    do {
      cluster.advanceMillis(4000);
      TableScanReply reply = sendRequest(createTableScan("t", 0, token), TableScanReply.class);
      rows.addAll(reply.rows());
      token = reply.resumeToken();
    } while (token.length > 0);

    assertThat(rows).map(TableRow::key).containsExactly(SORTED_KEYS);
    assertThat(rows.getLast().value()).hasSize(1000);
    cluster.advanceMillis(5200);
    assertRefused(createTableScan("t", 0, token), Reason.SNAPSHOT_TOO_OLD);
    assertThat(cluster.getMetric(0, "reader_undo_bytes")).isZero();
  }

  @Test
  void endsTheIncarnationOnAMalformedEntryWithoutAnswering() {
    sendMessage(createRead(ofExact(getSnapshotAt(1)), KEY));

    assertThatThrownBy(() -> cluster.appendEntry(new byte[] {2, 0, 0, 0, 99, 0}))
        .isInstanceOf(MalformedDataException.class);
    assertThat(gateway.messages).isEmpty();
  }

  private static ShardScan createScan(Key partition) {
    return new ShardScan(
        1,
        new ScanRequest(
            1,
            Priority.NORMAL,
            selectAtLeast(0, 0),
            partition,
            SortKeyRange.ALL,
            100,
            /* isReverse= */ false));
  }

  private static ShardTableScan createTableScan(String table, int shard, byte[] resumeToken) {
    return new ShardTableScan(
        1,
        new TableScanRequest(
            1, Priority.LOW, ofExact(getSnapshotAt(1)), table, shard, 2, resumeToken));
  }
}
