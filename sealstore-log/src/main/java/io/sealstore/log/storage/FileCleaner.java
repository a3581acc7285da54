package io.sealstore.log.storage;

import io.sealstore.log.NodeContext;
import io.sealstore.log.storage.file.LocalFiles;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.FileMessage.InventoryRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deletes obsolete files, and the live files of a former stripe once all of its 2f+1 members hold
 * them (rule 17).
 */
final class FileCleaner {
  /** From this cluster version on, a standby's sequencer relies on no file from before a skip. */
  private static final int SKIP_DELETION_VERSION = 6;

  private final NodeContext context;
  private final Environment environment;
  private final LocalFiles files;
  private final FileList list;

  /** The first anchor at which this incarnation has seen each file as obsolete. */
  private final Map<StoredFile, Long> obsoleteOffsetsByFile = new HashMap<>();

  /** The replies to the last request, which was sent in the current epoch. */
  private final Map<Member, Set<StoredFile>> filesByMember = new HashMap<>();

  private long requestId;
  private Layout previousLayout;

  FileCleaner(NodeContext context, LocalFiles files, FileList list) {
    this.context = context;
    this.environment = context.environment();
    this.files = files;
    this.list = list;
    list.addListener(this::deleteObsoleteFiles);
    this.previousLayout = context.layouts().getLayout();
    context.layouts().addListener(this::handleLayout);
    environment.addMessageHandler(Inventory.class, (_, inventory) -> handleInventory(inventory));
    environment.scheduleRepeatedly(Timing.REFRESH_INTERVAL_NANOS, this::requestInventories);
  }

  /**
   * After a standby's skip, no reader can use the files so far, and no list frees them before the
   * next checkpoint is complete. That may reuse some, so they stay if the disk has space for both.
   */
  private void handleLayout(Layout layout) {
    filesByMember.clear();
    long skipOffset = layout.getReplication().skipOffset();
    // Only an incarnation that was named before the skip can have no file of the next checkpoint.
    if (previousLayout.findStripeIndex(environment.getSelf()) >= 0
        && skipOffset > previousLayout.getReplication().skipOffset()
        && layout.clusterVersion() >= SKIP_DELETION_VERSION
        && (context.health().isDiskFull
            || context.health().disk.capacityBytes() < files.getUsedBytes())) {
      list.discardList(skipOffset - 1);
      files.listCopies().forEach(files::deleteFile);
    }
    previousLayout = layout;
  }

  private void deleteObsoleteFiles() {
    files.classifyFiles(list::isObsolete);
    List<StoredFile> obsoleteFiles = files.listCopies().stream().filter(list::isObsolete).toList();
    obsoleteOffsetsByFile.keySet().retainAll(Set.copyOf(obsoleteFiles));
    for (StoredFile file : obsoleteFiles) {
      if (obsoleteOffsetsByFile.computeIfAbsent(file, _ -> list.getAnchorOffset())
          <= list.getDeletionOffset()) {
        files.deleteFile(file);
      }
    }
  }

  private void requestInventories() {
    filesByMember.clear();
    requestId = environment.createRequestId();
    listForeignFiles().stream()
        .map(this::getStripe)
        .distinct()
        .forEach(stripe -> environment.sendToGroup(stripe, new InventoryRequest(requestId)));
  }

  /** Members of another epoch may in turn rely on this node's copy. */
  private void handleInventory(Inventory inventory) {
    if (inventory.requestId() != requestId
        || inventory.epoch() != context.layouts().getLayout().epoch()
        || !inventory.isVerified()) {
      return;
    }
    filesByMember.put(inventory.replica(), Set.copyOf(inventory.files()));
    for (StoredFile file : listForeignFiles()) {
      if (getStripe(file).members().stream()
          .allMatch(member -> filesByMember.getOrDefault(member, Set.of()).contains(file))) {
        files.deleteFile(file);
      }
    }
  }

  /** Returns the live files of the complete stripes in which this node is no member. */
  private List<StoredFile> listForeignFiles() {
    Layout layout = context.layouts().getLayout();
    return files.listCopies().stream()
        .filter(list::isLive)
        .filter(file -> getStripe(file).members().size() > 2 * layout.tolerance())
        .filter(file -> !getStripe(file).hasNode(environment.getSelf().nodeId()))
        .toList();
  }

  private Group getStripe(StoredFile file) {
    return context.layouts().getLayout().getOwners(file.stripeIndex());
  }
}
