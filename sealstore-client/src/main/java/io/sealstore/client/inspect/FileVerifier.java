package io.sealstore.client.inspect;

import static java.util.Objects.requireNonNull;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads every copy of every live file into a comparison. */
final class FileVerifier {
  private final NodeQueries queries;
  private final LogComparison comparison;

  FileVerifier(NodeQueries queries, LogComparison comparison) {
    this.queries = queries;
    this.comparison = comparison;
  }

  void verifyFiles() throws IOException {
    for (StoredFile file : fetchLiveFiles()) {
      Map<String, FileHash> hashesByNodeId = computeHashes(file);
      // A checkpoint can replace the file meanwhile.
      if (comparison.hasAllCopies(file, hashesByNodeId.keySet())
          || fetchLiveFiles().contains(file)) {
        comparison.compareFile(file, hashesByNodeId);
      }
    }
  }

  private List<StoredFile> fetchLiveFiles() throws IOException {
    List<String> nodeIds = listAnsweringNodes();
    if (nodeIds.isEmpty()) {
      return List.of();
    }
    Optional<Anchor> newest =
        queries
            .sendRequests(nodeIds, AnchorRequest::new, Anchor.class, comparison::recordError)
            .values()
            .stream()
            .filter(anchor -> anchor.replayedOffset() > 0 || anchor.anchorOffset() == 0)
            .max(Comparator.comparingLong(Anchor::anchorOffset));
    if (newest.isEmpty()) {
      nodeIds.forEach(id -> comparison.recordError(id, "no reader has told it the live files yet"));
    }
    return newest.map(anchor -> anchor.files().files()).orElse(List.of());
  }

  /** Returns the hash of each copy that was readable to its end. */
  private Map<String, FileHash> computeHashes(StoredFile file) throws IOException {
    Map<String, MessageDigest> digests = new LinkedHashMap<>();
    listAnsweringNodes().forEach(nodeId -> digests.put(nodeId, FileHash.createDigest()));
    for (long position = 0; position < file.sizeBytes() && !digests.isEmpty(); ) {
      long start = position;
      int sizeBytes = (int) Math.min(FileMessage.MAX_READ_BYTES, file.sizeBytes() - start);
      Map<String, FileData> replies =
          queries.sendRequests(
              List.copyOf(digests.keySet()),
              id -> new ReadFile(id, file, start, sizeBytes),
              FileData.class,
              comparison::recordError);
      replies.values().removeIf(reply -> reply.bytes().length != sizeBytes);
      digests.keySet().retainAll(replies.keySet());
      digests.forEach(
          (nodeId, digest) -> digest.update(requireNonNull(replies.get(nodeId)).bytes()));
      position += sizeBytes;
    }
    Map<String, FileHash> hashes = new TreeMap<>();
    digests.forEach((nodeId, digest) -> hashes.put(nodeId, FileHash.finishDigest(digest)));
    return hashes;
  }

  private List<String> listAnsweringNodes() {
    return queries.topology.getNodeIds(Role.STORAGE).stream()
        .filter(id -> !comparison.hasError(id))
        .toList();
  }
}
