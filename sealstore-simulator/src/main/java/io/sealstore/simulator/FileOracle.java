package io.sealstore.simulator;

import static io.sealstore.simulator.runtime.Property.LIVE_FILES;

import io.sealstore.log.storage.file.PagedFile;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LiveFiles;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Transmission;
import io.sealstore.transaction.checkpoint.CheckpointEntries;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.format.EntryKind;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Follows the readers' lists of live files, and compares them with the disks (rule 17). */
public final class FileOracle {
  private final SimulatedCluster cluster;
  private final Set<StoredFile> replacedFiles = new HashSet<>();
  private long anchorOffset;
  private LiveFiles liveFiles = LiveFiles.NONE;

  FileOracle(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public List<StoredFile> getLiveFiles() {
    return liveFiles.files();
  }

  public String getName(StoredFile file) {
    return new PagedFile(file, cluster.getSpec().settings().storage().files().blockBytes())
        .getName();
  }

  /** Returns the storage nodes that would have {@code file} after a power loss. */
  public List<SimulatedNode> listHolders(StoredFile file) {
    String name = getName(file);
    return cluster.getNodes(Role.STORAGE).stream()
        .filter(node -> node.getOwnDirectory().hasDurableFile(name))
        .toList();
  }

  /** Holds at every moment of a run whose faults stay within the tolerance. */
  public void checkCopies() {
    boolean hasDamage =
        cluster.getNodes(Role.STORAGE).stream()
            .anyMatch(node -> node.getOwnDirectory().isDamaged());
    int minCount =
        !hasDamage && cluster.isFullyReplicated() ? cluster.getLayout().getQuorumSize() : 1;
    for (StoredFile file : liveFiles.files()) {
      int copyCount = listHolders(file).size();
      LIVE_FILES.check(
          copyCount >= minCount, "%s has copyCount=%s, below %s", file, copyCount, minCount);
    }
  }

  /** The reads also reveal damage that no node has noticed yet, which must then be repaired. */
  public boolean hasAllCopies() {
    return liveFiles.files().stream()
        .allMatch(file ->
            cluster.getLayout().getOwners(file.stripeIndex()).getNodeIds().stream()
                .allMatch(nodeId -> canRead(cluster.getNode(nodeId), file)));
  }

  void observeSend(Transmission sent) {
    if (sent.message() instanceof Trim trim && trim.replayedOffset() > 0) {
      observeList(trim.anchorOffset(), trim.files());
    } else if (sent.message() instanceof FileStored stored) {
      SimulatedDirectory directory = cluster.getNode(sent.senderId()).getDirectory();
      LIVE_FILES.check(
          directory.isDamaged() || directory.hasDurableFile(getName(stored.file())),
          "%s precedes its fsync",
          stored);
    }
  }

  private void observeList(long offset, LiveFiles files) {
    if (offset == anchorOffset) {
      LIVE_FILES.check(
          files.minUploadOffset() == liveFiles.minUploadOffset()
              && Set.copyOf(files.files()).equals(Set.copyOf(liveFiles.files())),
          "anchorOffset=%s has both %s and %s",
          offset,
          liveFiles,
          files);
    } else if (offset > anchorOffset) {
      LIVE_FILES.check(
          files.minUploadOffset() >= liveFiles.minUploadOffset()
              && files.files().stream()
                  .allMatch(file ->
                      liveFiles.files().contains(file)
                          || (file.uploadOffset() >= liveFiles.minUploadOffset()
                              && (!replacedFiles.contains(file)
                                  || hasNewWriter(
                                      file,
                                      listNamedFiles(anchorOffset),
                                      listNamedFiles(offset))))),
          "%s lists an obsolete file of %s",
          files,
          liveFiles);
      liveFiles.files().stream()
          .filter(file -> !files.files().contains(file))
          .forEach(replacedFiles::add);
      anchorOffset = offset;
      liveFiles = files;
    }
  }

  /**
   * Returns whether only the later manifests name {@code file} as the empty layer of some buckets.
   * The empty layers of different slices with one start offset are the same stored file.
   */
  static boolean hasNewWriter(
      StoredFile file, Set<CheckpointFile> earlierFiles, Set<CheckpointFile> allFiles) {
    return allFiles.stream()
        .anyMatch(named ->
            named.plainBytes() == 0
                && named.stored().equals(file)
                && !earlierFiles.contains(named));
  }

  private Set<CheckpointFile> listNamedFiles(long lastOffset) {
    Set<CheckpointFile> files = new HashSet<>();
    for (long offset = Layout.FIRST_OFFSET; offset <= lastOffset; offset++) {
      byte[] entry = cluster.getLogOracle().getDecision(offset).entry();
      if (entry != null && EntryKind.of(entry) == EntryKind.FILE_MANIFEST) {
        files.addAll(CheckpointEntries.decodeManifest(entry).files());
      }
    }
    return files;
  }

  private boolean canRead(SimulatedNode node, StoredFile file) {
    MessageDigest digest = FileHash.createDigest();
    for (long position = 0; position < file.sizeBytes(); position += FileMessage.MAX_READ_BYTES) {
      long start = position;
      int sizeBytes = (int) Math.min(FileMessage.MAX_READ_BYTES, file.sizeBytes() - start);
      Optional<FileData> reply =
          cluster
              .getOperator()
              .fetchReply(
                  node.getId(), id -> new ReadFile(id, file, start, sizeBytes), FileData.class);
      if (reply.isEmpty() || reply.get().bytes().length == 0) {
        return false;
      }
      digest.update(reply.get().bytes());
    }
    FileHash hash = FileHash.finishDigest(digest);
    LIVE_FILES.check(hash.equals(file.hash()), "%s has hash=%s on %s", file, hash, node.getId());
    return true;
  }
}
