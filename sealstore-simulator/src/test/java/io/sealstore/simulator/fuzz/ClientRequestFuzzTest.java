package io.sealstore.simulator.fuzz;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.ConvergenceCheck;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.runtime.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends requests that are well formed but make no sense to a cluster with all of its oracles. */
class ClientRequestFuzzTest {
  private static final int REQUEST_COUNT = 8000;
  private static final int REQUEST_ID_OFFSET = 1;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("fuzz.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersEveryRequestAndKeepsServing(long seed) {
    var cluster = SimulatedCluster.startCluster(seed, Samples.SPEC);
    try (cluster) {
      List<Member> members = listMembers(cluster);
      List<Long> longReservationIds = recordLongReservations(cluster);
      Collection<Message> unanswered = sendRequests(cluster, new Mutator(seed));
      for (long reservationId : List.copyOf(longReservationIds)) {
        cluster
            .getOperator()
            .sendRequest(
                "gateway-0",
                id -> new UnreserveRequest(id, reservationId, /* hasDeclined= */ false));
      }
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(unanswered)
          .filteredOn(request -> !(request instanceof UnreserveRequest))
          .isEmpty();
      assertThat(cluster.getSequencer().getMetric("filter_queued_transactions")).isZero();
      cluster.waitForResult(
          cluster
              .connectClient()
              .getApi()
              .runTransaction(transaction -> {
                transaction.put(Key.of("seats", "A1"), new byte[1]);
                return completedFuture(true);
              }));
      new ConvergenceCheck(cluster).waitUntilConverged();
      assertThat(listMembers(cluster)).isEqualTo(members);
      assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    }
    // The requests must get past the gateway, or the test would show little.
    assertThat(cluster.getSimulation().getPathCounts())
        .extractingByKeys(
            "replay_commits_total",
            "replay_unknown_total",
            "reader_rows_total",
            "filter_reservations_total",
            "reader_refusals_invalid_request_total")
        .allMatch(count -> count > 10);
  }

  /** Such a commit waits for a reader, which does not show that the log has stalled. */
  @Test
  void keepsEpochWhileConditionsWaitForPositionThatIsNeverReached() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, Samples.SPEC)) {
      Key key = Key.of("seats", "A1");
      long position = Position.getSnapshotAt(1 << 30);
      for (int index = 1; index <= 100; index++) {
        var record =
            new TransactionRecord(
                new TransactionId(index, 0, 1),
                position,
                position,
                ReadSet.EMPTY,
                List.of(Mutation.ofDelete(key)),
                List.of());
        cluster
            .getOperator()
            .sendRequest(
                cluster.getNodes(Role.GATEWAY).get(index % 2).getId(),
                id ->
                    new CommitRequest(
                        id,
                        Priority.NORMAL,
                        /* isResubmission= */ false,
                        record,
                        /* hasReadUnpurgedRecord= */ true,
                        List.of(Condition.ofVersion(key, 1)),
                        new Contention(Contention.NO_RESERVATION, /* isLastAttempt= */ false),
                        RetryRead.NONE,
                        /* isBarrierFirst= */ false,
                        /* remainingMillis= */ Long.MAX_VALUE,
                        /* firstChangeMinimum= */ 0));
        cluster.runFor(Duration.ofMillis(50));
      }
      assertThat(cluster.getNodes(Role.GATEWAY))
          .allMatch(gateway -> gateway.getMetric("gateway_in_flight_requests") >= 10);
      assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    }
  }

  /** Returns a view of the reservations whose leases can rightly outlast the test's 30 s. */
  private static List<Long> recordLongReservations(SimulatedCluster cluster) {
    List<Long> reservationIds = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof ReserveRequest request
              && request.claim().attemptMicros() > 15_000_000) {
            reservationIds.add(request.reservationId());
          }
        });
    return reservationIds;
  }

  /** Returns a view of the requests that have no reply yet. */
  private static Collection<Message> sendRequests(SimulatedCluster cluster, Mutator mutator) {
    Simulation simulation = cluster.getSimulation();
    Map<Long, Message> unanswered = new HashMap<>();
    cluster
        .getNetwork()
        .observeDeliveries(sent -> {
          if (sent.receiverId().equals("operator")
              && sent.message() instanceof ClientMessage reply) {
            unanswered.remove(reply.requestId());
          }
        });
    List<List<Message>> samplesByType =
        Samples.REQUEST_TYPES.stream().map(Samples.INSTANCE.messagesByType::get).toList();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      Message sample =
          renewSnapshot(cluster, simulation.drawElement(simulation.drawElement(samplesByType)));
      cluster
          .getOperator()
          .sendRequest(
              simulation.drawElement(cluster.getNodes(Role.GATEWAY)).getId(),
              id -> {
                cluster
                    .getVerdictOracle()
                    .getExpiryOracle()
                    .declareInventedReads(/* clientId= */ id);
                return unanswered.computeIfAbsent(id, _ -> mutateRequest(mutator, sample, id));
              });
      cluster.runFor(Duration.ofMillis(2));
    }
    return unanswered.values();
  }

  /** With the snapshots of another cluster, hardly any record would commit. */
  private static Message renewSnapshot(SimulatedCluster cluster, Message sample) {
    if (!(sample instanceof CommitRequest request)) {
      return sample;
    }
    long snapshot = Position.getSnapshotAt(cluster.getLogOracle().getEndOffset() - 1);
    TransactionRecord old = request.transaction();
    var record =
        new TransactionRecord(
            old.id(), snapshot, snapshot, old.reads(), old.mutations(), old.counterUpdates());
    return new CommitRequest(
        request.requestId(),
        request.priority(),
        request.isResubmission(),
        record,
        request.hasReadUnpurgedRecord(),
        request.conditions(),
        request.contention(),
        request.retryRead(),
        request.isBarrierFirst(),
        request.remainingMillis(),
        request.firstChangeMinimum());
  }

  /** The oracles identify requests and transactions by their ids, so those stay unique. */
  private static Message mutateRequest(Mutator mutator, Message sample, long requestId) {
    byte[] original = Samples.encodeMessage(sample);
    while (true) {
      byte[] input = mutator.mutateInput(original);
      if (input.length == original.length && input[0] == original[0]) {
        ByteBuffer fields = Entries.wrap(input).putLong(REQUEST_ID_OFFSET, requestId);
        if (sample instanceof CommitRequest commit) {
          fields.putLong(findClientIdOffset(original, commit.transaction()), requestId);
        }
        try {
          return MessageCodec.readMessage(Unpooled.wrappedBuffer(input));
        } catch (MalformedDataException _) {
          // The transport would close the connection, so the next mutation is tried.
        }
      }
    }
  }

  private static int findClientIdOffset(byte[] message, TransactionRecord record) {
    return ByteBufUtil.indexOf(
        Unpooled.wrappedBuffer(record.getEncoded()), Unpooled.wrappedBuffer(message));
  }

  private static List<Member> listMembers(SimulatedCluster cluster) {
    return cluster.getNodes().stream().map(SimulatedNode::findMember).toList();
  }
}
