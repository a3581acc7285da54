package io.sealstore.simulator.fuzz;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.storage.file.DamagedEntryException;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.server.NodeRoles;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.disk.SimulatedDisk;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The target for log, index and state files. An input is a list of changes to the data directory of
 * a storage node or a layout server, which must then start and return no wrong entry.
 *
 * <pre>
 * input  = u8 isLayoutServer, change*
 * change = u8 file, u8 operation, u16 position, 8 bytes
 * </pre>
 */
final class DiskDecoders {
  private static final int CHANGE_BYTES = 12;
  private static final int READ_COUNT = 40;
  private static final long STEP_NANOS = MILLISECONDS.toNanos(5);

  private DiskDecoders() {}

  static List<byte[]> listInputs() {
    var random = new SplittableRandom(1);
    return IntStream.range(0, 40)
        .mapToObj(index -> {
          byte[] input = new byte[1 + index % 5 * CHANGE_BYTES];
          random.nextBytes(input);
          return input;
        })
        .toList();
  }

  static void openDamagedDirectory(byte[] input) {
    ByteBuffer changes = ByteBuffer.wrap(input);
    boolean isStorage = !changes.hasRemaining() || changes.get() % 4 != 0;
    String nodeId = isStorage ? "storage-0" : "layout-0";
    SimulatedDirectory directory = Samples.INSTANCE.directoriesByNodeId.get(nodeId).createCopy();
    while (changes.remaining() >= CHANGE_BYTES && !directory.listFiles().isEmpty()) {
      applyChange(directory, changes);
    }

    var simulation = new Simulation(/* seed= */ 1);
    var network = new SimulatedNetwork(simulation, STEP_NANOS);
    Samples.SPEC.topology().nodes().forEach(node -> network.addHost(node.id()));
    SimulatedProcess process =
        network
            .getHost(nodeId)
            .startProcess(failure -> {
              if (!(failure instanceof DamagedEntryException)) {
                simulation.reportFailure(failure);
              }
            });
    var context = NodeContext.create(process.getEnvironment(), Samples.SPEC.topology());
    NodeRoles.start(
        context, new SimulatedDisk(process, directory, () -> 1), Samples.SPEC.settings());
    simulation.runUntil(() -> false, STEP_NANOS);

    assertThat(isStorage ? context.health().isStorageReady : context.health().storedEpoch >= 0)
        .isTrue();
    if (isStorage) {
      checkEntries(simulation, process, nodeId);
    }
  }

  private static void checkEntries(Simulation simulation, SimulatedProcess process, String nodeId) {
    List<Decision> decisions = Samples.INSTANCE.decisions.reversed().subList(0, READ_COUNT);
    List<StoredEntries> replies = new ArrayList<>();
    process
        .getEnvironment()
        .addMessageHandler(StoredEntries.class, (_, reply) -> replies.add(reply));
    for (int index = 0; index < READ_COUNT; index++) {
      Decision decision = decisions.get(index);
      long[] offsets = {decision.offset()};
      process.getPeer(nodeId).send(new ReadEntries(index, decision.epoch(), offsets, TagRange.ALL));
    }
    simulation.runUntil(() -> false, STEP_NANOS);

    assertThat(replies).isNotEmpty();
    for (StoredEntries reply : replies) {
      byte[] expected = decisions.get((int) reply.requestId()).entry();
      if (expected != null && reply.entries().getFirst().length > 0) {
        assertThat(reply.entries().getFirst()).isEqualTo(expected);
      }
    }
  }

  private static void applyChange(SimulatedDirectory directory, ByteBuffer changes) {
    List<String> names = directory.listFiles();
    String name = names.get(Math.floorMod(changes.get(), names.size()));
    int operation = changes.get() & 7;
    int rawPosition = changes.getChar();
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES).putLong(0, changes.getLong());
    try (DiskFile file = directory.openFile(name)) {
      int position = (int) (rawPosition % (file.getSize() + 1));
      if (operation > 1) {
        file.write(value, position);
        return;
      }
      ByteBuffer prefix = ByteBuffer.allocate(position);
      file.read(prefix, 0);
      directory.deleteFile(name);
      if (operation == 1) {
        directory.openFile(name).write(prefix.flip(), 0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
