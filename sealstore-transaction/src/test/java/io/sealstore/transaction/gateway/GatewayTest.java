package io.sealstore.transaction.gateway;

import static io.sealstore.protocol.transaction.Priority.NORMAL;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.VerdictReply;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.PollReader;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.protocol.message.ReaderMessage.ShardCompare;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.message.ReaderMessage.VerdictRequest;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VerdictRange;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.TestNetwork;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.Replayer;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway between a recording client, a mock log and two mock readers for each of two shards. */
class GatewayTest {
  private static final long SNAPSHOT = Position.getSnapshotAt(10);
  private static final long OFFSET = 11;
  private static final long VERSION = Position.pack(5, 0);
  private static final List<String> READER_IDS = List.of("0a", "0b", "1a", "1b");

  @AutoClose private final TestNetwork network = new TestNetwork();
  private final Environment gateway = network.startNode("gateway");
  private final Environment log = network.startNode("log");
  private final RecordingPeer client = new RecordingPeer();
  private final List<GrantRequest> grantRequests = new ArrayList<>();
  private final Map<String, Environment> readersById = new HashMap<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<ReadRequest> shardReads = new ArrayList<>();
  private final Replayer replayer =
      new Replayer(ReplayFormat.DEFAULT, BucketRange.ofShard(0, 1), new Metrics());

  private List<String> idsWithoutSnapshot = List.of();
  private boolean answersBarriers = true;

  @BeforeEach
  void startGateway() {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String id : READER_IDS) {
      nodes.add(new Topology.Node(id, List.of(Role.READER), "", id.charAt(0) - '0'));
      startReader(network.startNode(id));
    }
    nodes.add(new Topology.Node("log", List.of(Role.STORAGE), "", 0));
    log.addMessageHandler(
        ConfirmRequest.class,
        (sender, request) ->
            sender.send(
                new Confirm(request.requestId(), new Member("log", 1), log.getWallClockMillis())));
    log.addMessageHandler(
        WatermarkRequest.class,
        (sender, request) -> {
          if (answersBarriers) {
            sender.send(
                new Watermark(
                    request.requestId(),
                    OFFSET,
                    new byte[request.keyHashes().length],
                    /* maxStampMillis= */ 0));
          }
        });
    log.addMessageHandler(GrantRequest.class, (_, request) -> grantRequests.add(request));
    log.addMessageHandler(Write.class, (_, write) -> writes.add(write));
    var context = NodeContext.create(gateway, new Topology("test", 0, 1, 2, nodes));
    new Gateway(context, GatewaySettings.DEFAULT).addDuplicateFilter();
    var group = new Group(List.of(new Member("log", 1)));
    context
        .layouts()
        .adoptLayout(new Layout(1, 0, 1, 1, log.getSelf(), group, List.of(group), List.of()));
    runMillis(50);
    answersBarriers = false;
  }

  @Test
  void readsAllShardsAtOneSnapshotAndKeepsKeyOrder() {
    List<Key> keys = IntStream.range(0, 20).mapToObj(index -> Key.of("t", "p" + index)).toList();

    sendRequests(createRead(7, keys));

    assertThat(shardReads)
        .hasSize(2)
        .allMatch(read -> read.selector().equals(SnapshotSelector.ofExact(SNAPSHOT)));
    var reply = (ReadReply) client.messages.remove();
    assertThat(reply.requestId()).isEqualTo(7);
    assertThat(reply.values()).map(value -> Key.wrapEncoded(value.value())).isEqualTo(keys);
  }

  @Test
  void movesReadsFromSilentReadersAndRefusesWithoutAny() {
    List<Key> keys = IntStream.range(0, 20).mapToObj(index -> Key.of("t", "p" + index)).toList();
    for (String silentId : List.of("0a", "0b")) {
      network.setIsolated(silentId, true);
      sendRequests(createRead(1, keys));
      runMillis(100);
      assertThat(client.messages.remove()).isInstanceOf(ReadReply.class);
      network.setIsolated(silentId, false);
      runMillis(100);
    }
    assertThat(network.getMetric("gateway", "gateway_read_moves_total")).isPositive();

    READER_IDS.forEach(id -> network.setIsolated(id, true));
    sendRequests(createRead(2, keys));
    runMillis(3100);

    assertThat(((Refusal) client.messages.remove()).reason()).isEqualTo(Refusal.Reason.UNAVAILABLE);
    assertThat(client.messages).isEmpty();
    assertThat(network.getMetric("gateway", "gateway_in_flight_bytes")).isZero();
  }

  @Test
  void asksOtherReplicaBeforeReportingDiscardedSnapshot() {
    List<Key> keys = IntStream.range(0, 20).mapToObj(index -> Key.of("t", "p" + index)).toList();
    for (String readerId : READER_IDS) {
      idsWithoutSnapshot = List.of(readerId);
      sendRequests(createRead(1, keys));
      assertThat(client.messages.remove()).isInstanceOf(ReadReply.class);
    }

    idsWithoutSnapshot = List.of("0a", "0b");
    sendRequests(createRead(2, keys));

    assertThat(((Refusal) client.messages.remove()).reason())
        .isEqualTo(Refusal.Reason.SNAPSHOT_TOO_OLD);
    assertThat(network.getMetric("gateway", "gateway_in_flight_bytes")).isZero();
  }

  @Test
  void reportsDiscardedSnapshotWhileOtherReplicaIsSilent() {
    List<Key> keys = IntStream.range(0, 20).mapToObj(index -> Key.of("t", "p" + index)).toList();
    network.setIsolated("0a", true);
    idsWithoutSnapshot = List.of("0b");
    runMillis(2000);

    sendRequests(createRead(1, keys));
    runMillis(100);

    assertThat(client.messages).hasSize(1);
    assertThat(((Refusal) client.messages.remove()).reason())
        .isEqualTo(Refusal.Reason.SNAPSHOT_TOO_OLD);
  }

  @Test
  void stopsReadingForClientThatReadsNoReplies() {
    client.messageBytes = 1 << 20;

    sendRequests(
        IntStream.range(0, 10_000)
            .mapToObj(index -> createRead(index, List.of(Key.of("t", "p"))))
            .toArray(Message[]::new));

    assertThat(shardReads).hasSizeLessThan(20);
    assertThat(client.messages).hasSize(10_000);
    assertThat(network.getMetric("gateway", "gateway_in_flight_bytes")).isZero();
  }

  @Test
  void widensReadWindowAfterSmallReplies() {
    sendRequests(
        IntStream.range(0, 10_000)
            .mapToObj(index -> createRead(index, List.of(Key.of("t", "p"))))
            .toArray(Message[]::new));

    assertThat(client.messages).hasSize(10_000).allMatch(ReadReply.class::isInstance);
  }

  @Test
  void answersFilteredCommitAtOnceAndOthersFromLog() {
    var conflict = new Outcome(Verdict.CONFLICT, VERSION, 3);
    sendRequests(createCommit(1, List.of()), createCommit(2, List.of()));

    sendGrant(OFFSET, new FilterFormat.Refusal(0, conflict));
    assertThat(client.messages).containsExactly(new CommitReply(1, conflict, false));

    client.messages.clear();
    sendVerdicts();
    assertThat(client.messages).containsExactly(createCommitReply(2, OFFSET));
  }

  @Test
  void ignoresDuplicateOfCommitRequest() {
    sendRequests(createCommit(1, List.of()), createCommit(1, List.of()));

    sendGrant(OFFSET);
    sendVerdicts();

    assertThat(client.messages).containsExactly(createCommitReply(1, OFFSET));
  }

  @Test
  void appendsLostEntryAgainAsResubmission() {
    sendRequests(createCommit(1, List.of()));
    sendGrant(OFFSET);

    loseEntry();
    var input = new FilterFormat();
    input.decodeInput(grantRequests.getLast().filterInput());
    assertThat(input.isResubmission(0)).isTrue();
    sendGrant(OFFSET + 1);
    sendVerdicts();
    assertThat(client.messages).containsExactly(createCommitReply(1, OFFSET + 1));
  }

  @Test
  void turnsMatchingConditionIntoRead() {
    Key key = Key.of("t", "p");

    sendRequests(createCommit(1, List.of(Condition.ofVersion(key, VERSION))));

    var section = new FilterFormat().decodeInput(grantRequests.getLast().filterInput());
    assertThat(section.getRecord(0).getSnapshot()).isEqualTo(SNAPSHOT);
    assertThat(section.getHashes()).startsWith(key.getHash());
  }

  @Test
  void comparesAgainAfterConflictInFilter() {
    sendRequests(createCommit(1, List.of(Condition.ofPrefix(Key.of("t", "p"), new byte[1]))));

    sendGrant(
        0,
        new FilterFormat.Refusal(
            0, new Outcome(Verdict.CONFLICT, SNAPSHOT + 1, Key.of("t", "p").getHash())));
    runMillis(10);
    sendGrant(OFFSET);
    sendVerdicts();

    assertThat(network.getMetric("gateway", "gateway_condition_retries_total")).isOne();
    assertThat(client.messages).containsExactly(createCommitReply(1, OFFSET));
  }

  @Test
  void answersResentCommitFromAppendOfItsFirstCopy() {
    var first = (CommitRequest) createCommit(1, List.of());
    sendRequests(first);
    sendRequests(
        new CommitRequest(2, NORMAL, /* isResubmission= */ true, first.transaction(), List.of()));
    assertThat(grantRequests).hasSize(1);

    sendGrant(OFFSET);
    sendVerdicts();

    assertThat(client.messages).contains(createCommitReply(2, OFFSET));
    assertThat(network.getMetric("gateway", "gateway_in_flight_bytes")).isZero();
  }

  @Test
  void answersCopyOfLargeCommitThatCrossedItsReply() {
    var write = Mutation.ofPut(Key.of("t", "p"), new byte[300_000]);
    var record =
        new TransactionRecord(
            new TransactionId(1, 0, 1), 0, 0, ReadSet.EMPTY, List.of(write), List.of());
    sendRequests(new CommitRequest(1, NORMAL, /* isResubmission= */ false, record, List.of()));
    sendGrant(OFFSET);
    sendVerdicts();

    sendRequests(new CommitRequest(2, NORMAL, /* isResubmission= */ true, record, List.of()));

    assertThat(client.messages)
        .containsExactly(createCommitReply(1, OFFSET), createCommitReply(2, OFFSET));
  }

  @Test
  void dropsLostCommitOfClosedConnection() {
    sendRequests(createCommit(1, List.of()));
    sendGrant(OFFSET);
    gateway.deliverDisconnect(client);

    loseEntry();

    assertThat(grantRequests).hasSize(1);
    assertThat(network.getMetric("gateway", "gateway_in_flight_bytes")).isZero();
  }

  @Test
  void reportsLostCommitAsUnknownAfterItsDeadline() {
    TransactionRecord record = ((CommitRequest) createCommit(1, List.of())).transaction();
    sendRequests(
        new CommitRequest(
            1,
            NORMAL,
            /* isResubmission= */ false,
            record,
            /* hasReadUnpurgedRecord= */ false,
            List.of(),
            Contention.NONE,
            RetryRead.NONE,
            /* isBarrierFirst= */ false,
            /* remainingMillis= */ 50,
            /* firstChangeMinimum= */ 0));
    sendGrant(OFFSET);
    runMillis(50);

    loseEntry();

    assertThat(grantRequests).hasSize(1);
    assertThat(client.messages)
        .containsExactly(new CommitReply(1, new Outcome(Verdict.UNKNOWN, 0, 0), false));
  }

  @Test
  void refusesReadThatWaitsForBarrierInOutage() {

    var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
    sendRequests(
        new ReadRequest(1, NORMAL, selector, List.of()),
        createCommit(2, List.of(Condition.ofVersion(Key.of("t", "mismatch"), VERSION))));

    runMillis(5000);

    assertThat(client.messages)
        .hasSize(2)
        .allMatch(reply ->
            reply instanceof Refusal refusal && refusal.reason() == Refusal.Reason.UNAVAILABLE);
    assertThat(network.getMetric("gateway", "gateway_in_flight_bytes")).isZero();
  }

  @Test
  void retainsNoRefusedCommitForItsBarrier() {

    READER_IDS.forEach(id -> gateway.deliverDisconnect(gateway.getPeer(id)));
    READER_IDS.forEach(id -> network.setIsolated(id, true));
    var reference = new WeakReference<>(sendConditionalCommit());
    assertThat(client.messages.remove()).isInstanceOf(Refusal.class);

    System.gc();

    assertThat(reference.get()).isNull();
  }

  private ClientMessage sendConditionalCommit() {
    ClientMessage request =
        createCommit(1, List.of(Condition.ofVersion(Key.of("t", "p"), VERSION)));
    sendRequests(request);
    return request;
  }

  @Test
  void refusesFeedReadsThatWaitBehindOthers() {
    for (String id : READER_IDS) {
      readersById
          .get(id)
          .addMessageHandler(
              VerdictRequest.class,
              (sender, request) ->
                  sender.send(
                      new VerdictReply(
                          request.requestId(),
                          id,
                          SNAPSHOT,
                          0,
                          1,
                          1,
                          new VerdictRange(1, 1, 1, 2, new long[0], List.of(), List.of()))));
    }
    sendRequests(
        IntStream.range(0, 100)
            .mapToObj(index -> new ChangeRequest(index, NORMAL, 0, 10, List.of(), ""))
            .toArray(Message[]::new));

    runMillis(1500);
    assertThat(client.messages).filteredOn(Refusal.class::isInstance).hasSize(100 - 16);
  }

  private void loseEntry() {
    sendFromLog(new Filled(1, OFFSET));
    runMillis(10);
  }

  /** The value of each key is the key itself. */
  private void startReader(Environment reader) {
    readersById.put(reader.getSelf().nodeId(), reader);
    var buckets = BucketRange.ofShard(reader.getSelf().nodeId().charAt(0) - '0', 2);
    reader.addMessageHandler(
        PollReader.class,
        (sender, _) ->
            sender.send(
                new ReaderProgress(SNAPSHOT, true, false, buckets, 0, Long.MAX_VALUE, false)));
    reader.addMessageHandler(
        ShardCompare.class,
        (sender, compare) ->
            sender.send(
                new CompareReply(
                    compare.request().requestId(),
                    SNAPSHOT,
                    compare.request().conditions().getFirst().key().equals(Key.of("t", "mismatch"))
                        ? List.of(new Mismatch(0, VersionedValue.ABSENT, false))
                        : List.of())));
    reader.addMessageHandler(
        ShardRead.class,
        (sender, read) -> {
          shardReads.add(read.request());
          if (idsWithoutSnapshot.contains(reader.getSelf().nodeId())) {
            sender.send(
                new Refusal(read.request().requestId(), Refusal.Reason.SNAPSHOT_TOO_OLD, ""));
            return;
          }
          List<VersionedValue> values =
              read.request().keys().stream()
                  .map(key -> new VersionedValue(VERSION, key.getEncoded()))
                  .toList();
          sender.send(new ReadReply(read.request().requestId(), SNAPSHOT, values));
        });
  }

  private static ClientMessage createRead(long requestId, List<Key> keys) {
    var selector = new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, 0, 0);
    return new ReadRequest(requestId, NORMAL, selector, keys);
  }

  private static ClientMessage createCommit(long requestId, List<Condition> conditions) {
    var write = Mutation.ofPut(Key.of("t", "p"), new byte[1]);
    var id = new TransactionId(requestId, 0, 1);
    var record = new TransactionRecord(id, 0, 0, ReadSet.EMPTY, List.of(write), List.of());
    return new CommitRequest(requestId, NORMAL, false, record, conditions);
  }

  private static CommitReply createCommitReply(long requestId, long offset) {
    var outcome = new Outcome(Verdict.COMMITTED, Position.pack(offset, 0), 0);
    return new CommitReply(requestId, outcome, true);
  }

  private void sendRequests(Message... requests) {
    gateway.schedule(
        0,
        () -> {
          for (Message request : requests) {
            gateway.deliverMessage(client, request);
          }
        });
    runMillis(5);
  }

  private void sendGrant(long offset, FilterFormat.Refusal... refusals) {
    GrantRequest request = grantRequests.getLast();
    byte[] output = FilterFormat.encodeOutput(List.of(refusals));
    sendFromLog(new Grant(1, request.incarnation(), request.requestId(), offset, output));
  }

  private void sendVerdicts() {
    Write write = writes.getLast();
    replayer.applyBatch(write.offset(), write.entry(), (_, _, _, _, _, _, _, _) -> {});
    sendFromLog(
        new Verdicts(
            replayer.getOrigins().getFirst().batchId(),
            write.offset(),
            replayer.collectOutcomes(),
            replayer.getLogTime().millis()));
  }

  private void sendFromLog(Message message) {
    log.getPeer("gateway").send(message);
    runMillis(5);
  }

  private void runMillis(long durationMillis) {
    network.runFor(MILLISECONDS.toNanos(durationMillis));
  }
}
