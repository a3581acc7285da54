package io.sealstore.log.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.Fixtures;
import io.sealstore.log.TestNetwork;
import io.sealstore.log.TestNode;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.FileMessage.InventoryRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test acts as the sequencer and the storage nodes, of which s4 is a spare. */
class FileClientTest {
  private static final UploadSource SOURCE = UploadSource.wrapBytes(new byte[] {1, 2, 3});
  private static final StoredFile FILE = new StoredFile(7, 0, 3, SOURCE.hash());

  private final TestNetwork network = new TestNetwork();
  private final TestNode client = new TestNode(network, "client");
  private final TestNode sequencer = new TestNode(network, "sequencer");
  private final List<TestNode> storageNodes =
      Stream.of("s1", "s2", "s3", "s4").map(id -> new TestNode(network, id)).toList();

  @BeforeEach
  void startFirstEpoch() {
    startEpoch(1);
  }

  @Test
  void appendsManifestOnlyWithQuorumOfNamedMembers() {
    startPublication();
    confirmFile(1, Fixtures.createMember("s1"));
    confirmFile(1, new Member("s2", 2));
    confirmFile(1, Fixtures.createMember("s4"));
    assertThat(takeRequestedEpochs()).isEmpty();

    confirmFile(1, Fixtures.createMember("s2"));
    assertThat(takeRequestedEpochs()).containsOnly(1L);
  }

  @Test
  void appendsManifestOnlyInEpochOfItsConfirmations() {
    startPublication();
    confirmFile(1, Fixtures.createMember("s1"));
    confirmFile(1, Fixtures.createMember("s2"));
    assertThat(takeRequestedEpochs()).containsOnly(1L);

    startEpoch(2);
    confirmFile(1, Fixtures.createMember("s1"));
    confirmFile(2, Fixtures.createMember("s3"));
    assertThat(takeRequestedEpochs()).doesNotContain(2L);

    confirmFile(2, Fixtures.createMember("s1"));
    assertThat(takeRequestedEpochs()).containsOnly(2L);
  }

  /** An inventory costs a storage node time for each of its files. */
  @Test
  void repeatsOneInventoryRequestForAllPublications() {
    List<InventoryRequest> requests = new ArrayList<>();
    Set<StoredFile> offeredFiles = new HashSet<>();
    var environment = storageNodes.getFirst().context.environment();
    environment.addMessageHandler(InventoryRequest.class, (_, request) -> requests.add(request));
    environment.addMessageHandler(StoreFile.class, (_, store) -> offeredFiles.add(store.file()));
    int publicationCount = 50;
    var publisher = new FilePublisher(client.context, new LogAppender(client.context));
    for (int uploadOffset = 0; uploadOffset < publicationCount; uploadOffset++) {
      publisher.publishFiles(uploadOffset, List.of(SOURCE), _ -> new byte[8]);
    }
    network.advanceTime(10);
    requests.clear();

    network.advanceTime(1000);
    startEpoch(2);
    network.advanceTime(10);
    assertThat(requests.size()).isBetween(1, 11);

    long requestId = requests.getLast().requestId();
    sendInventories(requestId + 1);
    assertThat(offeredFiles).as("after a reply to another incarnation").isEmpty();
    sendInventories(requestId);
    assertThat(offeredFiles).hasSize(publicationCount);
  }

  @Test
  void readsFromFormerMemberIfMembersAreSilentOrLackFile() {
    answerReads(storageNodes.get(1), new byte[0]);
    answerReads(storageNodes.get(2), new byte[0]);
    answerReads(storageNodes.get(3), new byte[] {2, 3});
    List<byte[]> results = new ArrayList<>();

    new FileReader(client.context).readRange(FILE, 1, 2, results::add);
    network.advanceTime(500);
    assertThat(results).containsExactly(new byte[] {2, 3});
    network.advanceTime(20_000);
    assertThat(results).hasSize(1);
  }

  @Test
  void reportsOnceThatNoNodeHasRange() {
    answerReads(storageNodes.get(1), new byte[0]);
    List<byte[]> results = new ArrayList<>();

    new FileReader(client.context).readRange(FILE, 0, 3, results::add);
    network.advanceTime(30_000);

    assertThat(results).containsExactly(new byte[0]);
  }

  private void startPublication() {
    for (TestNode node : storageNodes) {
      Member member = Fixtures.createMember(node.getSelf().nodeId());
      node.context
          .environment()
          .addMessageHandler(
              InventoryRequest.class,
              (sender, request) ->
                  sender.send(
                      new Inventory(
                          request.requestId(), 1, member, 0, 100, true, List.of(), List.of())));
    }
    new FilePublisher(client.context, new LogAppender(client.context))
        .publishFiles(FILE.uploadOffset(), List.of(SOURCE), _ -> new byte[8]);
    network.advanceTime(10);
  }

  private void sendInventories(long requestId) {
    for (TestNode node : storageNodes) {
      Member member = Fixtures.createMember(node.getSelf().nodeId());
      node.sendMessage(
          client, new Inventory(requestId, 2, member, 0, 100, true, List.of(), List.of()));
    }
    network.advanceTime(10);
  }

  private void confirmFile(long epoch, Member member) {
    storageNodes.getFirst().sendMessage(client, new FileStored(epoch, member, FILE));
  }

  private List<Long> takeRequestedEpochs() {
    network.advanceTime(2000);
    return sequencer.takeMessages(GrantRequest.class).stream().map(GrantRequest::epoch).toList();
  }

  private static void answerReads(TestNode node, byte[] bytes) {
    node.context
        .environment()
        .addMessageHandler(
            ReadFile.class, (sender, read) -> sender.send(new FileData(read.requestId(), bytes)));
  }

  private void startEpoch(long epoch) {
    client.context.layouts().adoptLayout(TestNode.createLayout(epoch, sequencer.getSelf()));
  }
}
