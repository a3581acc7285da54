package io.sealstore.transaction.standby;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.transaction.checkpoint.FollowedCatalog;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Stores the files of the next manifest in one epoch of a standby. Like any manifest, a copied one
 * is written only in the epoch in which f+1 members have confirmed its new files (rule 17).
 */
final class ManifestFiles {
  private static final long NO_OFFSET = 0;

  private final Environment environment;
  private final Layout layout;
  private final FollowedCatalog catalog;
  private final Map<StoredFile, Set<Member>> holdersByFile = new LinkedHashMap<>();

  /** The manifest whose files are listed. */
  private long listedOffset = NO_OFFSET;

  ManifestFiles(Environment environment, Layout layout) {
    this.environment = environment;
    this.layout = layout;
    this.catalog = new FollowedCatalog(layout.trimOffset());
  }

  /**
   * Starts to store the files of the manifest {@code entry}, and returns whether they are durable.
   */
  boolean tryStoreFiles(long offset, byte[] entry) {
    if (listedOffset != offset) {
      listedOffset = offset;
      List<StoredFile> files = catalog.listAddedFiles(offset, entry);
      holdersByFile.keySet().retainAll(files);
      files.forEach(file -> holdersByFile.putIfAbsent(file, new HashSet<>()));
      offerFiles();
    }
    return listMissingFiles().isEmpty();
  }

  void recordWrittenManifest(long offset, byte[] entry) {
    catalog.addManifest(offset, entry);
    holdersByFile.clear();
  }

  /** It can reveal that another manifest outranks the next one, whose files may be deleted. */
  void addAnchor(Anchor anchor) {
    // Storage nodes may have deleted the files of an anchor from before a skip.
    if (anchor.anchorOffset() >= layout.getReplication().skipOffset()
        && catalog.tryAddAnchor(anchor.anchorOffset(), anchor.anchor())) {
      listedOffset = NO_OFFSET;
    }
  }

  void recordCopy(FileStored stored) {
    Set<Member> holders = holdersByFile.get(stored.file());
    if (holders != null
        && stored.epoch() == layout.epoch()
        && layout.getOwners(stored.file().stripeIndex()).isNamed(stored.replica())) {
      holders.add(stored.replica());
    }
  }

  void offerFiles() {
    holdersByFile.forEach((file, holders) ->
        layout
            .getOwners(file.stripeIndex())
            .selectNodeIds(member -> !holders.contains(member))
            .forEach(nodeId -> environment.getPeer(nodeId).send(new StoreFile(file))));
  }

  /** Returns the files for which the next manifest waits. */
  List<StoredFile> listMissingFiles() {
    return holdersByFile.entrySet().stream()
        .filter(holders -> holders.getValue().size() < layout.getQuorumSize())
        .map(Map.Entry::getKey)
        .toList();
  }
}
