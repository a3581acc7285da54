package io.sealstore.log;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LogMessage;
import io.sealstore.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A node of a {@link TestNetwork} that records the log messages that it receives. */
public final class TestNode {
  private static final Topology TOPOLOGY =
      new Topology(
          "test",
          1,
          1,
          1,
          Stream.of("s1", "s2", "s3", "s4")
              .map(id -> new Topology.Node(id, List.of(Role.STORAGE), id, 0))
              .toList());

  public final NodeContext context;
  private final TestNetwork network;
  private final List<Message> messages = new ArrayList<>();

  public TestNode(TestNetwork network, String nodeId) {
    this.network = network;
    context =
        NodeContext.create(
            network.startProcess(nodeId, new MemoryDirectory()).environment, TOPOLOGY);
    for (Class<?> type : LogMessage.class.getPermittedSubclasses()) {
      context
          .environment()
          .addMessageHandler(type.asSubclass(Message.class), (_, message) -> messages.add(message));
    }
  }

  /** Returns a layout whose only stripe is incarnation 1 of s1, s2 and s3. */
  public static Layout createLayout(long epoch, Member sequencer, Segment... segments) {
    long startOffset =
        segments.length == 0 ? Layout.FIRST_OFFSET : segments[segments.length - 1].endOffset();
    return new Layout(
        epoch,
        1,
        startOffset,
        Layout.FIRST_OFFSET,
        sequencer,
        Fixtures.createGroup(),
        List.of(Fixtures.createGroup("s1", "s2", "s3")),
        List.of(segments));
  }

  public Member getSelf() {
    return context.environment().getSelf();
  }

  /** Sends {@code message} and runs the network until an immediate reply has arrived. */
  public void sendMessage(TestNode receiver, Message message) {
    context.environment().getPeer(receiver.getSelf().nodeId()).send(message);
    network.advanceTime(1);
  }

  /** Removes and returns the received messages of {@code type}. */
  public <M extends Message> List<M> takeMessages(Class<M> type) {
    List<M> taken = messages.stream().filter(type::isInstance).map(type::cast).toList();
    messages.removeIf(type::isInstance);
    return taken;
  }
}
