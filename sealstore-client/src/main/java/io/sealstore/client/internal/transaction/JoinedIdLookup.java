package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Decides every commit of an id. Their request has applied if one of them has (rule 9). */
final class JoinedIdLookup {
  private JoinedIdLookup() {}

  static CompletableFuture<Optional<Position>> startLookup(
      Session session, TransactionOptions options, String transactionId) {
    // An invalid id must cancel nothing, so all parts are parsed first.
    List<OutcomeLookup> requests =
        PrintableIds.splitId(transactionId).stream()
            .map(id -> new OutcomeLookup(session, options, id))
            .toList();
    var lookups = requests.stream().map(OutcomeLookup::startLookup).toList();
    if (lookups.size() == 1) {
      return lookups.get(0);
    }
    var result = new CompletableFuture<Optional<Position>>();
    var unused =
        CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
            .whenComplete((value, failure) -> combineOutcomes(transactionId, lookups, result));
    return result;
  }

  private static void combineOutcomes(
      String transactionId,
      List<CompletableFuture<Optional<Position>>> lookups,
      CompletableFuture<Optional<Position>> result) {
    String detail = null;
    boolean isForgotten = true;
    for (var lookup : lookups) {
      try {
        Optional<Position> position = lookup.join();
        if (position.isPresent()) {
          result.complete(position);
          return;
        }
      } catch (CompletionException e) {
        detail = String.valueOf(e.getMessage());
        isForgotten &=
            e.getCause() instanceof OutcomeUnknownException unknown && unknown.isForgotten();
      }
    }
    if (detail == null) {
      result.complete(Optional.empty());
    } else {
      result.completeExceptionally(new OutcomeUnknownException(transactionId, detail, isForgotten));
    }
  }
}
