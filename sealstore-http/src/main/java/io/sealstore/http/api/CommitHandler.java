package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.http.api.Bodies.Addition;
import io.sealstore.http.api.Bodies.CommitRequest;
import io.sealstore.http.api.Bodies.CommitResponse;
import io.sealstore.http.api.Bodies.Condition;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.api.Bodies.OutcomeRequest;
import io.sealstore.http.api.Bodies.OutcomeResponse;
import io.sealstore.http.api.Bodies.Put;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;

/** Commits conditional transactions and looks up their outcomes. */
final class CommitHandler {
  private final AsyncSealstoreClient client;

  CommitHandler(AsyncSealstoreClient client) {
    this.client = client;
  }

  CompletionStage<CommitResponse> commitWrites(CommitRequest request) {
    TransactionOptions options = Options.toTransactionOptions(request.options());
    if (options.readMode() == ReadMode.STALE) {
      throw new IllegalArgumentException("options.stale=true is not valid for a commit");
    }
    Map<Key, Long> expectedVersions = collectVersions(request);
    Consumer<WriteOperations> writer = createWriter(request);
    if (request.idempotencyKey() != null) {
      options = options.withIdempotencyKey(request.idempotencyKey());
    }
    return client
        .commitConditionally(options, expectedVersions, writer)
        .thenApply(result -> new CommitResponse(result.position().value(), result.isDuplicate()));
  }

  CompletionStage<OutcomeResponse> resolveOutcome(OutcomeRequest request) {
    return client
        .resolveOutcome(Options.toTransactionOptions(request.options()), request.transactionId())
        .thenApply(position ->
            new OutcomeResponse(position.isPresent(), position.map(Position::value).orElse(null)));
  }

  private static Map<Key, Long> collectVersions(CommitRequest request) {
    Map<Key, Long> versions = new HashMap<>();
    for (Condition condition : requireNonNullElse(request.conditions(), List.<Condition>of())) {
      if (versions.put(condition.key(), condition.version()) != null) {
        throw new IllegalArgumentException("key=" + condition.key() + " has two conditions");
      }
    }
    return versions;
  }

  private static Consumer<WriteOperations> createWriter(CommitRequest request) {
    List<Put> puts = requireNonNullElse(request.puts(), List.of());
    List<Key> deletes = requireNonNullElse(request.deletes(), List.of());
    List<Addition> additions = requireNonNullElse(request.additions(), List.of());
    if (puts.isEmpty() && deletes.isEmpty() && additions.isEmpty()) {
      throw new IllegalArgumentException("puts, deletes and additions are all empty");
    }
    // The lists have no order among themselves, so a second write of a key would be ambiguous.
    Set<Key> writtenKeys = new HashSet<>();
    puts.forEach(put -> checkFirstWrite(writtenKeys, put.key()));
    deletes.forEach(key -> checkFirstWrite(writtenKeys, key));
    return writes -> {
      puts.forEach(put -> writes.put(put.key(), put.value()));
      deletes.forEach(writes::delete);
      for (Addition addition : additions) {
        long minimum = requireNonNullElse(addition.minimum(), Long.MIN_VALUE);
        writes.addToCounter(addition.key(), addition.delta(), minimum);
      }
    };
  }

  private static void checkFirstWrite(Set<Key> writtenKeys, Key key) {
    if (!writtenKeys.add(key)) {
      throw new IllegalArgumentException("key=" + key + " occurs twice in puts and deletes");
    }
  }
}
