package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.transaction.replay.ReplayFormat;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An outcome is resolved after other commits, with a client table of a few hundred rows. */
class OutcomeRetentionScenarioTest {
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 1, 0));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void resolvesOutcomeAfterManyCommitsInOneSlot() {
    var other = new ScenarioClient(cluster);
    assertResolvesAfterCommits(() -> other.commitRecord(0, 1));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/requests/unresolvable-outcomes.md",
      withExceptions = CompletionException.class)
  void resolvesOutcomeAfterManyCommitsInNewSlots() {
    assertResolvesAfterCommits(() -> commitWithId(createTransactionId()));
  }

  private void assertResolvesAfterCommits(Runnable commit) {
    String transactionId = createTransactionId();
    Position position = commitWithId(transactionId);
    ReplayFormat format = cluster.getSpec().settings().reader().replayFormat();

    for (int count = 0;
        count < 2 * format.generationCount() * format.clientsPerGeneration();
        count++) {
      commit.run();
    }

    assertThat(cluster.waitForResult(client.resolveOutcome(OPTIONS, transactionId)))
        .contains(position);
  }

  private String createTransactionId() {
    return cluster.waitForResult(client.createTransactionId(OPTIONS));
  }

  private Position commitWithId(String transactionId) {
    return cluster
        .waitForResult(
            client.commitConditionally(
                OPTIONS,
                transactionId,
                List.of(),
                writes -> writes.put(Key.of("seats", "A1"), new byte[1])))
        .position();
  }
}
