package io.sealstore.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.buffer.Unpooled;
import io.sealstore.log.storage.EntryMerger;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchMerger;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.reader.ReaderSettings;
import io.sealstore.transaction.replay.ReplaySnapshot;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.reservation.ReservationQueue;
import io.sealstore.transaction.sequencer.ConflictFilter;
import io.sealstore.transaction.sequencer.HotKeys;
import io.sealstore.transaction.store.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The targets for wire messages, batch entries and the input of the sequencer's filter. */
final class EntryDecoders {
  static final ReaderSettings SETTINGS = Samples.SPEC.settings().reader();

  /** Above every snapshot in the samples. */
  static final long LATE_OFFSET = 1 << 20;

  private static final int SEED_COUNT = 60;

  private EntryDecoders() {}

  static List<byte[]> listMessages() {
    return Samples.INSTANCE.messagesByType.values().stream()
        .flatMap(messages -> Samples.selectElements(messages, 4).stream())
        .map(Samples::encodeMessage)
        .toList();
  }

  /** A gateway forwards what it has decoded, so that must be encodable and decodable again. */
  static void decodeMessage(byte[] input) {
    byte[] encoded = Samples.encodeMessage(MessageCodec.readMessage(Unpooled.wrappedBuffer(input)));
    try {
      assertThat(Samples.encodeMessage(MessageCodec.readMessage(Unpooled.wrappedBuffer(encoded))))
          .isEqualTo(encoded);
    } catch (MalformedDataException e) {
      throw new AssertionError("a decoded message has a malformed encoding", e);
    }
  }

  static List<byte[]> listBatches() {
    return Samples.selectElements(
        Samples.INSTANCE.getMessages(Write.class).stream()
            .map(Write::entry)
            .filter(entry -> EntryKind.of(entry) == EntryKind.BATCH)
            .toList(),
        SEED_COUNT);
  }

  static void replayBatch(byte[] input) {
    Replayer replayer = createReplayer();
    try (var store = new RecordStore(SETTINGS.store())) {
      List<ByteBuffer> emptyTables = exportTables(replayer);
      long emptyDigest = store.getDigest();
      try {
        replayer.applyBatch(LATE_OFFSET, input, store);
        store.flushWrites();
      } catch (MalformedDataException e) {
        assertThat(exportTables(replayer)).isEqualTo(emptyTables);
        assertThat(store.getDigest()).isEqualTo(emptyDigest);
        throw e;
      }
    }
  }

  /** A replica validates the merge like any entry, which must reject only a damaged batch. */
  static void mergeBatch(byte[] input) {
    var part = new EntryMerger.Part(input, FilterFormat.encodeOutput(List.of()));
    byte[] merged = new BatchMerger().mergeParts(List.of(part, part));
    assertThat(Entries.isWellFormed(merged)).isTrue();
    new BatchEntry(BucketRange.ALL).decodeEntry(input);
    assertThatNoException().isThrownBy(() -> new BatchEntry(BucketRange.ALL).decodeEntry(merged));
  }

  static List<byte[]> listFilterInputs() {
    return Samples.selectElements(
        Samples.INSTANCE.getMessages(GrantRequest.class).stream()
            .map(GrantRequest::filterInput)
            .filter(input -> input.length > 0)
            .toList(),
        SEED_COUNT);
  }

  /** The filter passes malformed input. The second call meets the writes of the first. */
  static void filterInput(byte[] input) {
    if (input.length == 0) {
      return; // The sequencer does not call the filter.
    }
    var simulation = new Simulation(/* seed= */ 1);
    var process =
        new SimulatedNetwork(simulation, 1).addHost("host").startProcess(simulation::reportFailure);
    var filter =
        new ConflictFilter(
            process.getEnvironment(),
            SETTINGS.replayFormat(),
            new HotKeys(process.getEnvironment()),
            new ReservationQueue(process.getEnvironment()));
    filter.filterRequest(LATE_OFFSET, input);
    filter.filterRequest(LATE_OFFSET + 1, input);
  }

  static Replayer createReplayer() {
    return new Replayer(SETTINGS.replayFormat(), BucketRange.ALL, new Metrics());
  }

  static List<ByteBuffer> exportTables(Replayer replayer) {
    List<ByteBuffer> parts = new ArrayList<>();
    for (ReplaySnapshot snapshot = replayer.takeSnapshot(); snapshot.hasNextPart(); ) {
      parts.add(snapshot.exportNextPart(SETTINGS.checkpoints().stepBytes()));
    }
    return parts;
  }
}
