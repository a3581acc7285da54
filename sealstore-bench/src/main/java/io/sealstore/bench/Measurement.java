package io.sealstore.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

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
    List<String> violations) {

  private static final int HEADER_BYTES = 5 * Long.BYTES + 3 * Integer.BYTES;

  static Measurement decode(byte[] bytes) {
    var buffer = ByteBuffer.wrap(bytes);
    return new Measurement(
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        new Store.Usage(buffer.getLong(), buffer.getLong()),
        readArrays(buffer).stream().map(BitSet::valueOf).toList(),
        readArrays(buffer),
        readArrays(buffer).stream().map(text -> new String(text, UTF_8)).toList());
  }

  /** Returns one measurement for all, with the duration and the usage of the first. */
  static Measurement addAll(List<Measurement> measurements) {
    Measurement first = measurements.getFirst();
    var commitMillis = new BitSet();
    measurements.forEach(other -> other.commitMillisByThread.forEach(commitMillis::or));
    return new Measurement(
        first.durationMillis,
        measurements.stream().mapToLong(Measurement::connectMillis).max().orElseThrow(),
        measurements.stream().mapToLong(Measurement::minCommitCount).min().orElseThrow(),
        first.usage,
        List.of(commitMillis),
        IntStream.range(0, first.seconds.size())
            .parallel()
            .mapToObj(second -> addSecond(measurements, second).encode())
            .toList(),
        measurements.stream().flatMap(other -> other.violations.stream()).toList());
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
            violations.stream().map(text -> text.getBytes(UTF_8)).toList());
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
