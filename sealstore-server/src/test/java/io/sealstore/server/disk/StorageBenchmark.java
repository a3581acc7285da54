package io.sealstore.server.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.storage.StorageNode;
import io.sealstore.log.storage.StorageSettings;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;

/**
 * Times one storage node on real files, without a network: writes, a restart, then reads.
 * Arguments: an empty directory, entryBytes, entryCount, the number of outstanding writes, the
 * number of entries that trims retain (0 for no trims), and the rate of random arrivals per second
 * (0 for a closed loop).
 */
public final class StorageBenchmark implements Scheduler, Peer {
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final Queue<Message> replies = new ArrayDeque<>();
  private final Environment environment = new Environment("node", this, _ -> this, new Random());
  private final NodeContext context =
      NodeContext.create(environment, new Topology("benchmark", 1, 1, 1, List.of()));
  private final FileDisk disk;

  private StorageBenchmark(Path path) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    disk =
        new FileDisk(
            path,
            events::add,
            failure -> {
              throw new IllegalStateException(failure);
            });
    new StorageNode(context, disk, StorageSettings.DEFAULT);
    while (!context.health().isStorageReady) {
      events.take().run();
    }
    System.out.printf("open: %d ms%n", NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path path = Path.of(arguments[0]);
    int[] numbers = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    var writer = new StorageBenchmark(path);
    writer.writeEntries(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]);
    writer.disk.close();
    var reader = new StorageBenchmark(path);
    reader.readEntries(numbers[0], numbers[1]);
    reader.disk.close();
  }

  private void writeEntries(
      int entryBytes, int entryCount, int windowSize, int retainedCount, int rate)
      throws InterruptedException {
    var group = new Group(List.of(environment.getSelf()));
    var layout = new Layout(1, 0, 1, 1, environment.getSelf(), group, List.of(group), List.of());
    context.layouts().adoptLayout(layout);
    byte[] entry = Entries.allocateEntry(entryBytes - Entries.HEADER_OFFSET, 0).array();
    long[] latencyNanos = new long[entryCount];
    long startNanos = System.nanoTime();
    long arrivalNanos = startNanos;
    var random = new Random(1);
    int sentCount = 0;
    for (int acknowledgedCount = 0; acknowledgedCount < entryCount; ) {
      int maxSentCount = Math.min(entryCount, acknowledgedCount + windowSize);
      while (sentCount < maxSentCount && arrivalNanos <= System.nanoTime()) {
        arrivalNanos += rate == 0 ? 0 : (long) (random.nextExponential() * 1e9 / rate);
        latencyNanos[sentCount++] = -System.nanoTime();
        environment.deliverMessage(this, new Write(1, sentCount, entry, false));
        if (retainedCount > 0 && sentCount % retainedCount == 0) {
          environment.deliverMessage(this, new Trim(sentCount - retainedCount, 1, new byte[1]));
        }
      }
      environment.flush();
      long timeoutNanos =
          sentCount < maxSentCount ? arrivalNanos - System.nanoTime() : Long.MAX_VALUE;
      Runnable event = events.poll(timeoutNanos, NANOSECONDS);
      if (event != null) {
        event.run();
      }
      while (!replies.isEmpty()) {
        if (replies.remove() instanceof Acknowledge acknowledge) {
          for (long offset : acknowledge.entryOffsets()) {
            latencyNanos[(int) offset - 1] += System.nanoTime();
            acknowledgedCount++;
          }
        }
      }
    }
    printRate("write", entryCount, (long) entryCount * entryBytes, startNanos);
    Arrays.sort(latencyNanos);
    System.out.printf(
        "latency: p50 %d us, p99 %d us, groups %d%n",
        latencyNanos[entryCount / 2] / 1000,
        latencyNanos[entryCount - entryCount / 100 - 1] / 1000,
        environment.getMetrics().getValue("storage_fsyncs_total"));
  }

  /** Keeps four requests outstanding, each of which fits into one reply. */
  private void readEntries(int entryBytes, int lastOffset) throws InterruptedException {
    int batchSize = Math.max(1, StorageSettings.DEFAULT.maxReplyBytes() / entryBytes);
    long firstOffset = context.health().trimOffset;
    long requestOffset = firstOffset;
    long startNanos = System.nanoTime();
    for (long offset = firstOffset; offset <= lastOffset; ) {
      while (requestOffset <= lastOffset && requestOffset < offset + 4L * batchSize) {
        long[] offsets =
            LongStream.rangeClosed(requestOffset, lastOffset).limit(batchSize).toArray();
        environment.deliverMessage(this, new ReadEntries(1, 1, offsets, TagRange.ALL));
        requestOffset += offsets.length;
      }
      for (byte[] entry : waitForReply(StoredEntries.class).entries()) {
        if (entry.length != entryBytes) {
          throw new IllegalStateException("offset=" + offset + " has sizeBytes=" + entry.length);
        }
        offset++;
      }
    }
    long entryCount = lastOffset - firstOffset + 1;
    printRate("read", entryCount, entryCount * entryBytes, startNanos);
  }

  private static void printRate(String name, long entryCount, long totalBytes, long startNanos) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%s: %.0f entries/s, %.0f MB/s%n", name, entryCount / seconds, totalBytes / seconds / 1e6);
  }

  private <M extends Message> M waitForReply(Class<M> type) throws InterruptedException {
    while (true) {
      environment.flush();
      Message reply = replies.poll();
      if (type.isInstance(reply)) {
        return type.cast(reply);
      } else if (reply == null) {
        events.take().run();
      }
    }
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    CompletableFuture.delayedExecutor(delayNanos, NANOSECONDS, events::add).execute(task);
  }

  @Override
  public void send(Message message) {
    replies.add(message);
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void disconnect() {}
}
