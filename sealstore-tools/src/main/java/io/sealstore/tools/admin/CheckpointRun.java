package io.sealstore.tools.admin;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future.State;
import java.util.function.Function;
import java.util.function.Predicate;

/** Requests a checkpoint from one reader, and from another whenever that fails or stops serving. */
final class CheckpointRun {
  private final ClusterAdmin admin;
  private final Function<String, CompletableFuture<CheckpointReply>> sender;
  private final Map<String, CompletableFuture<CheckpointReply>> repliesByReaderId =
      new LinkedHashMap<>();

  CheckpointRun(ClusterAdmin admin, Function<String, CompletableFuture<CheckpointReply>> sender) {
    this.admin = admin;
    this.sender = sender;
  }

  CheckpointReply runCheckpoint(Duration timeout) throws IOException, InterruptedException {
    Polling.waitForChange(timeout, "repeat this command to see its result", this::advanceRequests);
    String readerId = listReaderIds(State.SUCCESS).getFirst();
    return Objects.requireNonNull(repliesByReaderId.get(readerId)).join();
  }

  private Optional<String> advanceRequests() throws IOException {
    if (!listReaderIds(State.SUCCESS).isEmpty()) {
      return Optional.empty();
    }
    List<String> readerIds = admin.getConfig().toTopology().getNodeIds(Role.READER);
    if (listReaderIds(State.FAILED).containsAll(readerIds)) {
      // A reader can fail after it has appended the request.
      throw new IncompleteCommandException(
          "no reader completed the checkpoint: "
              + repliesByReaderId.values().stream()
                  .map(reply -> reply.exceptionNow().getMessage())
                  .toList()
              + ". The request may still take effect; repeat this command",
          null);
    }
    Optional<ClusterStatus> status = admin.fetchNewestStatus();
    Predicate<String> isServing =
        id ->
            status
                .flatMap(known -> Redundancy.findNode(known, id))
                .filter(node -> node.isUp() && node.health().reader().isReaderServing())
                .isPresent();
    List<String> pendingIds = listReaderIds(State.RUNNING);
    if (pendingIds.stream().noneMatch(isServing)) {
      List<String> unusedIds =
          readerIds.stream().filter(id -> !repliesByReaderId.containsKey(id)).toList();
      unusedIds.stream()
          .filter(isServing)
          .findFirst()
          .or(() -> unusedIds.stream().findFirst().filter(_ -> pendingIds.isEmpty()))
          .ifPresent(id -> repliesByReaderId.put(id, sender.apply(id)));
    }
    return Optional.of(
        "readers=%s did not reply that the log is trimmed".formatted(repliesByReaderId.keySet()));
  }

  private List<String> listReaderIds(State state) {
    return repliesByReaderId.entrySet().stream()
        .filter(entry -> entry.getValue().state() == state)
        .map(Map.Entry::getKey)
        .toList();
  }
}
