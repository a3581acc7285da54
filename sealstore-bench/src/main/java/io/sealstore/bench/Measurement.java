package io.sealstore.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.bench.BenchReport.CommitGap;
import io.sealstore.bench.store.Store;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one generator has observed, in a form that can be merged without loss.
 *
 * @param seconds the encoded {@link Statistics} of each measured second, and then those of the
 *     transactions that were still open
 * @param commitMillisByThread the milliseconds of the measured time in which each event loop
 *     received the acknowledgement of a commit
 */
record Measurement(
    long durationMillis,
    long connectMillis,
    long minCommitCount,
    Store.Usage usage,
    List<BitSet> commitMillisByThread,
    List<byte[]> seconds,
    List<String> violations,
    List<CommitGap> commitGaps) {

  private static final int HEADER_BYTES = 5 * Long.BYTES + 4 * Integer.BYTES;

  /** Creates the measurement of a single generator. */
  Measurement(
      long durationMillis,
      long connectMillis,
      long minCommitCount,
      Store.Usage usage,
      List<BitSet> commitMillisByThread,
      List<byte[]> seconds,
      List<String> violations) {
    this(
        durationMillis,
        connectMillis,
        minCommitCount,
        usage,
        commitMillisByThread,
        seconds,
        violations,
        CommitGaps.findGaps(commitMillisByThread, (int) durationMillis));
  }

  static Measurement decode(byte[] bytes) {
    var buffer = ByteBuffer.wrap(bytes);
    return new Measurement(
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        new Store.Usage(buffer.getLong(), buffer.getLong()),
        readArrays(buffer).stream().map(BitSet::valueOf).toList(),
        readArrays(buffer),
        readArrays(buffer).stream().map(text -> new String(text, UTF_8)).toList(),
        readArrays(buffer).stream().map(Measurement::decodeGap).toList());
  }

  /**
   * Returns one measurement for all, with the duration and the usage of the first, and no threads.
   */
  static Measurement addAll(List<Measurement> measurements) {
    Measurement first = measurements.getFirst();
    return new Measurement(
        first.durationMillis,
        measurements.stream().mapToLong(Measurement::connectMillis).max().orElseThrow(),
        measurements.stream().mapToLong(Measurement::minCommitCount).min().orElseThrow(),
        first.usage,
        List.of(),
        IntStream.range(0, first.seconds.size())
            .parallel()
            .mapToObj(second -> addSecond(measurements, second).encode())
            .toList(),
        measurements.stream().flatMap(other -> other.violations.stream()).toList(),
        CommitGaps.selectLongestGaps(
            measurements.stream().flatMap(other -> other.commitGaps.stream()).toList()));
  }

  private static Statistics addSecond(List<Measurement> measurements, int second) {
    var total = new Statistics();
    measurements.forEach(
        measurement -> total.addStatistics(Statistics.decode(measurement.seconds.get(second))));
    return total;
  }

  byte[] encode() {
    List<List<byte[]>> lists =
        List.of(
            commitMillisByThread.stream().map(BitSet::toByteArray).toList(),
            seconds,
            violations.stream().map(text -> text.getBytes(UTF_8)).toList(),
            commitGaps.stream().map(Measurement::encodeGap).toList());
    int arrayBytes =
        lists.stream().flatMap(List::stream).mapToInt(array -> Integer.BYTES + array.length).sum();
    var buffer = ByteBuffer.allocate(HEADER_BYTES + arrayBytes);
    buffer.putLong(durationMillis).putLong(connectMillis).putLong(minCommitCount);
    buffer.putLong(usage.cpuMicros()).putLong(usage.logRecordCount());
    for (List<byte[]> arrays : lists) {
      buffer.putInt(arrays.size());
      arrays.forEach(array -> buffer.putInt(array.length).put(array));
    }
    return buffer.array();
  }

  private static byte[] encodeGap(CommitGap gap) {
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(gap.startMillis())
        .putLong(gap.durationMillis())
        .array();
  }

  private static CommitGap decodeGap(byte[] bytes) {
    var buffer = ByteBuffer.wrap(bytes);
    return new CommitGap(buffer.getLong(), buffer.getLong());
  }

  private static List<byte[]> readArrays(ByteBuffer buffer) {
    int arrayCount = buffer.getInt();
    return Stream.generate(
            () -> {
              byte[] array = new byte[buffer.getInt()];
              buffer.get(array);
              return array;
            })
        .limit(arrayCount)
        .toList();
  }
}
