package io.sealstore.log.layout.paxos;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.Fixtures;
import io.sealstore.log.MemoryDirectory;
import io.sealstore.log.NodeContext;
import io.sealstore.log.TestNetwork;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Ballot;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.LayoutQuery;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Preempted;
import io.sealstore.protocol.message.LayoutMessage.Prepare;
import io.sealstore.protocol.message.LayoutMessage.Promise;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The acceptor on node a, driven by a proposer whose node plays the layout servers b and c, and the
 * spares d and e.
 */
class AcceptorTest {
  private static final Ballot LOW = new Ballot(1, 7);
  private static final Ballot HIGH = new Ballot(1, 8);
  private static final Topology TOPOLOGY =
      new Topology(
          "test",
          1,
          1,
          1,
          Stream.of("a", "b", "c", "d", "e")
              .map(nodeId -> new Topology.Node(nodeId, List.of(Role.LAYOUT), nodeId, 0))
              .toList());

  private final TestNetwork network = new TestNetwork();
  private final MemoryDirectory directory = new MemoryDirectory();
  private final Environment proposer = network.startProcess("b", new MemoryDirectory()).environment;
  private final List<Message> replies = new ArrayList<>();
  private final List<LayoutQuery> queries = new ArrayList<>();
  private final Layout proposal = Fixtures.createLayout(2, 5, List.of());

  @BeforeEach
  void startNamedAcceptor() {
    for (Class<? extends Message> type :
        List.of(Promise.class, Accepted.class, Preempted.class, NewLayout.class)) {
      proposer.addMessageHandler(type, (_, reply) -> replies.add(reply));
    }
    proposer.addMessageHandler(LayoutQuery.class, (_, query) -> queries.add(query));
    Member self = startAcceptor();
    var servers = new Group(List.of(self, Fixtures.createMember("b"), Fixtures.createMember("c")));
    exchangeMessage(new NewLayout(new Layout(1, 1, 1, 1, self, servers, List.of(), List.of())));
  }

  @Test
  void repliesOnlyAfterVoteIsDurable() {
    proposer.getPeer("a").send(new Prepare(1, LOW));
    proposer.getPeer("a").send(new Prepare(1, LOW));
    network.advanceTime(2);
    assertThat(replies).isEmpty();

    network.waitUntil(() -> !replies.isEmpty(), 1);
  }

  @Test
  void rejectsLowerBallotInBothPhases() {
    exchangeMessage(new Prepare(1, HIGH));

    assertThat(exchangeMessage(new Prepare(1, LOW))).containsExactly(new Preempted(1, HIGH));
    assertThat(exchangeMessage(new Accept(1, LOW, proposal)))
        .containsExactly(new Preempted(1, HIGH));
  }

  @Test
  void reportsAcceptedLayoutAfterRestartAndQuery() {
    exchangeMessage(new Accept(1, LOW, proposal));
    network.getProcess("a").killProcess();
    Member restarted = startAcceptor();
    network.advanceTime(100);
    long requestId = queries.getLast().requestId();

    exchangeMessage(new LayoutReport(requestId, Fixtures.createMember("b"), new long[] {1}));
    assertThat(exchangeMessage(new Prepare(1, HIGH))).isEmpty();
    exchangeMessage(new LayoutReport(requestId, Fixtures.createMember("c"), new long[] {1}));

    assertThat(exchangeMessage(new Prepare(1, HIGH)))
        .containsExactly(
            new Promise(1, HIGH, restarted, /* hasStartRecord= */ true, LOW, proposal));
  }

  /** Its disk may be older than a replacement of the whole group but itself by the spares. */
  @Test
  void votesWithoutNamedQuorumOnlyAfterSpareHasReported() {
    network.getProcess("a").killProcess();
    startAcceptor();
    network.advanceTime(100);
    long requestId = queries.getLast().requestId();
    exchangeMessage(new LayoutReport(requestId, Fixtures.createMember("b"), new long[] {1}));
    exchangeMessage(new LayoutReport(requestId, new Member("c", 2), new long[] {1, 2}));
    assertThat(exchangeMessage(new Prepare(1, LOW))).isEmpty();

    exchangeMessage(new LayoutReport(requestId, Fixtures.createMember("d"), new long[] {1}));

    assertThat(exchangeMessage(new Prepare(1, LOW))).singleElement().isInstanceOf(Promise.class);
  }

  @Test
  void answersOldInstanceWithNewestLayoutAndIgnoresUnknownInstance() {
    exchangeMessage(new NewLayout(proposal));

    assertThat(exchangeMessage(new Accept(1, HIGH, proposal)))
        .containsExactly(new NewLayout(proposal));
    assertThat(exchangeMessage(new Prepare(3, HIGH))).isEmpty();
  }

  @Test
  void waitsForSpaceIfStateWithManyNoOpsExceedsReserve() {
    var segment = new Segment(1, 1, 10_001, 1, LongStream.rangeClosed(1, 10_000).toArray());
    Layout largeProposal = Fixtures.createLayout(2, 10_001, List.of(), segment);
    directory.capacityBytes = directory.getUsedBytes();

    assertThat(exchangeMessage(new Accept(1, LOW, largeProposal))).isEmpty();

    directory.capacityBytes += 1 << 20;
    network.advanceTime(300);
    assertThat(replies).singleElement().isInstanceOf(Accepted.class);
  }

  private Member startAcceptor() {
    TestNetwork.TestProcess process = network.startProcess("a", directory);
    NodeContext context = NodeContext.create(process.environment, TOPOLOGY);
    var store = new AcceptorStore(context, process);
    new Acceptor(
        process.environment,
        store,
        new RestartQuery(context, new ClusterView(context), store, LayoutSettings.DEFAULT));
    network.advanceTime(10);
    return process.environment.getSelf();
  }

  private List<Message> exchangeMessage(Message request) {
    replies.clear();
    proposer.getPeer("a").send(request);
    network.advanceTime(10);
    return replies;
  }
}
