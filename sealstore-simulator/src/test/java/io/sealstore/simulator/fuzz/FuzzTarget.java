package io.sealstore.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sealstore.protocol.codec.MalformedDataException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A decoder with its valid inputs. Any input must be accepted or rejected as malformed. */
@SuppressWarnings("ImmutableEnumChecker") // The fields are references to static methods.
enum FuzzTarget {
  MESSAGE(EntryDecoders::listMessages, EntryDecoders::decodeMessage),
  BATCH(EntryDecoders::listBatches, EntryDecoders::replayBatch),
  STAGED_BATCH(EntryDecoders::listBatches, EntryDecoders::mergeBatch),
  FILTER_INPUT(EntryDecoders::listFilterInputs, EntryDecoders::filterInput),
  CHECKPOINT(CheckpointDecoders::listInputs, CheckpointDecoders::restoreCheckpoint),
  DATA_DIRECTORY(DiskDecoders::listInputs, DiskDecoders::openDamagedDirectory);

  private record Result(boolean isAccepted, long allocatedBytes) {}

  private static final long MAX_ALLOCATED_BYTES = 64 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Supplier<List<byte[]>> seedFactory;
  private final Consumer<byte[]> decoder;

  FuzzTarget(Supplier<List<byte[]>> seedFactory, Consumer<byte[]> decoder) {
    this.seedFactory = seedFactory;
    this.decoder = decoder;
  }

  /** Returns valid inputs. It throws if the decoder rejects one. */
  List<byte[]> createSeeds() {
    List<byte[]> seeds = seedFactory.get();
    seeds.forEach(decoder);
    return seeds;
  }

  /** Returns whether {@code input} was accepted, and throws if it violates a property. */
  boolean checkInput(byte[] input) {
    Result result = decodeInput(input);
    if (result.allocatedBytes() > MAX_ALLOCATED_BYTES) {
      // The first run may have loaded and instrumented classes. A decoder allocates every time.
      assertThat(decodeInput(input).allocatedBytes()).isLessThanOrEqualTo(MAX_ALLOCATED_BYTES);
    }
    return result.isAccepted();
  }

  private Result decodeInput(byte[] input) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    boolean isAccepted = true;
    try {
      decoder.accept(input);
    } catch (MalformedDataException e) {
      assertThat(e.getMessage()).isNotBlank();
      isAccepted = false;
    }
    return new Result(isAccepted, THREADS.getCurrentThreadAllocatedBytes() - startBytes);
  }
}
