package io.sealstore.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.bench.BenchOptions;
import io.sealstore.bench.BenchReport;
import io.sealstore.bench.Benchmark;
import io.sealstore.bench.onsale.OnsaleWorkload;
import io.sealstore.bench.store.Store;
import io.sealstore.protocol.transaction.Verdict;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerStoreTest {
  /** Like compare_and_write, it decides on the expected prefixes whenever they match. */
  private static final class PrefixConnection implements PeerConnection {
    private final Map<Key, byte[]> records = new HashMap<>();
    private int attemptCount;
    private int matchCount;

    @Override
    public synchronized Verdict runAttempt(Store.Operation operation) {
      if (++attemptCount % 10 == 0) {
        return Verdict.CONFLICT;
      }
      List<Optional<byte[]>> values =
          operation.getReadKeys().stream()
              .map(key -> Optional.ofNullable(records.get(key)))
              .toList();
      List<byte[]> prefixes = operation.listExpectedPrefixes();
      boolean isMatch = !prefixes.isEmpty();
      for (int index = 0; index < prefixes.size(); index++) {
        byte[] prefix = prefixes.get(index);
        isMatch &= Arrays.mismatch(values.get(index).orElseThrow(), prefix) == prefix.length;
      }
      WriteSet writes =
          WriteSet.collectWrites(
              operation, isMatch ? prefixes.stream().map(Optional::of).toList() : values);
      if (!prefixes.isEmpty()) {
        assertThat(writes.isEmpty()).isNotEqualTo(isMatch);
      }
      matchCount += isMatch ? 1 : 0;
      writes.changes().forEach((key, value) -> records.compute(key, (_, _) -> value.orElse(null)));
      return writes.isEmpty() ? Verdict.DECLINED : Verdict.COMMITTED;
    }

    @Override
    public synchronized void scanTable(String table, BiConsumer<Key, byte[]> visitor) {
      records.forEach((key, value) -> {
        if (key.getTable().equals(table)) {
          visitor.accept(key, value);
        }
      });
    }

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 500"})
  void onsaleWritesExactlyWhenExpectedPrefixesMatch(int poolSize, int visitsPerSecond)
      throws InterruptedException {
    var connection = new PrefixConnection();
    var options =
        new BenchOptions(
            0.001,
            4,
            4,
            visitsPerSecond,
            BenchOptions.Burst.NONE,
            0.3,
            Duration.ZERO,
            Duration.ofSeconds(1),
            1);
    try (var store =
        new PeerStore(() -> connection, List.of(), /* isOneRoundTrip= */ false, poolSize)) {
      BenchReport report =
          new Benchmark(store, new OnsaleWorkload(options.scale()), options, _ -> {})
              .runBenchmark();
      assertThat(report.violations()).isEmpty();
      assertThat(connection.matchCount).isPositive();
    }
  }
}
