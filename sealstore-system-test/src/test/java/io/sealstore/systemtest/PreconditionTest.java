package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.FailedPrecondition;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** One-round-trip transactions of the Java client, on real processes. */
@ExtendWith(SharedCluster.class)
@Timeout(120)
class PreconditionTest {
  private static final byte[] FREE = "free".getBytes(UTF_8);

  @AutoClose private final SealstoreClient client;
  private final String table = "precondition-" + UUID.randomUUID();

  PreconditionTest(ProcessCluster cluster) {
    this.client = cluster.connectClient();
  }

  @ParameterizedTest
  @EnumSource(ReadMode.class)
  void sellsSeatsOnceAndShowsTheBuyerToAllOthers(ReadMode readMode) throws Exception {
    List<Key> seats = IntStream.range(0, 8).mapToObj(index -> Key.of(table, "p" + index)).toList();
    commitWrites(
        List.of(), writes -> seats.forEach(seat -> writes.put(seat, "free:row 1".getBytes(UTF_8))));
    List<Precondition> allFree =
        seats.stream().map(seat -> Precondition.ofPrefix(seat, FREE)).toList();
    TransactionOptions options = TransactionOptions.DEFAULT.withReadMode(readMode);

    // Each purchase yields the buyers of the seats, as far as it has learned them.
    List<CompletableFuture<List<Integer>>> purchases = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      byte[] buyer = {(byte) index};
      purchases.add(
          client
              .getAsyncClient()
              .commitConditionally(
                  options, allFree, writes -> seats.forEach(seat -> writes.put(seat, buyer)))
              .handle((_, error) ->
                  error == null
                      ? Collections.nCopies(seats.size(), (int) buyer[0])
                      : ((NotAppliedException) error)
                          .getFailedPreconditions().stream()
                              .map(failure -> (int) failure.record().orElseThrow().value()[0])
                              .toList()));
    }

    List<List<Integer>> buyers =
        purchases.stream().map(CompletableFuture::join).distinct().toList();
    int storedBuyer = client.runReadOnly(tx -> tx.get(seats.getFirst())).value().orElseThrow()[0];
    assertThat(buyers).containsExactly(Collections.nCopies(seats.size(), storedBuyer));
  }

  @Test
  void comparesRangeOfSeveralPages() {
    ScanQuery range = ScanQuery.ofPartition(table, "p");
    Position position = null;
    for (String prefix : List.of("a", "b", "c")) {
      position =
          commitWrites(
              List.of(Precondition.ofEmptyRange(range.withPrefix(prefix))),
              writes ->
                  IntStream.range(10_000, 25_000)
                      .forEach(index -> writes.put(Key.of(table, "p", prefix + index), FREE)));
    }
    List<Precondition> unchanged = List.of(Precondition.ofUnchangedRange(range, position));

    Position deletion =
        commitWrites(unchanged, writes -> writes.delete(Key.of(table, "p", "c24999")));

    assertThat(catchFailure(unchanged).getFailedPreconditions())
        .containsExactly(
            new FailedPrecondition(0, range.getPartition(), deletion.value(), Optional.empty()));
  }

  @Test
  void comparesLargeValueAndOmitsItFromFailure() {
    Key key = Key.of(table, "large");
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    commitWrites(List.of(Precondition.ofAbsence(key)), writes -> writes.put(key, value));
    Position position =
        commitWrites(List.of(Precondition.ofValue(key, value)), writes -> writes.put(key, value));

    value[value.length - 1] = 1;

    assertThat(
            catchFailure(List.of(Precondition.ofPresence(key), Precondition.ofValue(key, value)))
                .getFailedPreconditions())
        .containsExactly(new FailedPrecondition(1, key, position.value(), Optional.empty()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Limits.MAX_STORED_RESULT_BYTES})
  void repeatsIdempotencyKeyWhosePreconditionFailsNow(int resultBytes) {
    Key key = Key.of(table, "seat");
    List<Precondition> absence = List.of(Precondition.ofAbsence(key));
    TransactionOptions options = TransactionOptions.DEFAULT.withIdempotencyKey(table);
    Consumer<WriteOperations> writer =
        writes -> {
          writes.put(key, FREE);
          writes.setStoredResult(new byte[resultBytes]);
        };

    var first = client.commitConditionally(options, absence, writer);
    var repeat = client.commitConditionally(options, absence, writer);
    var other =
        catchThrowableOfType(
            NotAppliedException.class,
            () ->
                client.commitConditionally(
                    options.withIdempotencyKey(table + "2"), absence, writer));

    assertThat(repeat.isDuplicate()).isTrue();
    assertThat(repeat.position()).isEqualTo(first.position());
    assertThat(repeat.storedResult().orElseThrow()).hasSize(resultBytes);
    assertThat(other.getFailedPreconditions()).map(FailedPrecondition::index).containsExactly(0);
  }

  @Test
  void runsOnsaleInOneRoundTrip(@TempDir Path directory) throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, 0)) {
      String arguments =
          "onsale --one-round-trip --scale 0.002 --clients 32 --warm-up 0 --duration 2 --json";

      JsonNode report = cluster.runSubcommand("bench", (Object[]) arguments.split(" ")).parseJson();

      assertThat(report.get("form").asString()).isEqualTo("one-round-trip");
      assertThat(report.get("auditPassed").asBoolean()).isTrue();
    }
  }

  private Position commitWrites(
      List<Precondition> preconditions, Consumer<WriteOperations> writer) {
    return client.commitConditionally(preconditions, writer).position();
  }

  private NotAppliedException catchFailure(List<Precondition> preconditions) {
    Key key = Key.of(table, "never");
    var failure =
        catchThrowableOfType(
            NotAppliedException.class,
            () -> commitWrites(preconditions, writes -> writes.put(key, FREE)));
    assertThat(failure.getReason()).isEqualTo(Reason.CONDITION_FAILED);
    assertThat(client.runReadOnly(tx -> tx.get(key)).value()).isEmpty();
    return failure;
  }
}
