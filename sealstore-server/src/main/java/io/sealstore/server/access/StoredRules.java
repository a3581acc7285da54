package io.sealstore.server.access;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.runtime.LogRateLimiter;
import io.sealstore.transport.security.ClusterSettings;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the settings in a node's data directory, so that its revocations and quotas outlast a
 * restart during an outage. The log has the original, so no failure of this file stops the node.
 */
public final class StoredRules {
  private static final Logger LOG = LoggerFactory.getLogger(StoredRules.class);
  private static final int FORMAT_VERSION = 1;

  /**
   * The contents of the file.
   *
   * @param historyId that of the pair to which the log belonged when the node applied the rules
   */
  public record Contents(long logId, long historyId, byte[] settings) {}

  private record Rules(long logId, long historyId, ClusterSettings settings) {
    static final Rules NONE = new Rules(LogIds.NONE, LogIds.NONE, ClusterSettings.EMPTY);
  }

  private final NodeContext context;
  private final Disk disk;
  private final StateFile<Contents> file;
  private final LogRateLimiter warningLimiter = new LogRateLimiter(1);

  /** Null until the file has been read. */
  private @Nullable Rules durableRules;

  private Rules currentRules = Rules.NONE;
  private boolean isWriting;

  StoredRules(NodeContext context, Disk disk) {
    this.context = context;
    this.disk = disk;
    this.file = new StateFile<>("access", Contents.class, FORMAT_VERSION, DiskOwner.of(context));
  }

  /** Passes the stored rules to {@code listener}, unless the node has got newer ones by then. */
  void loadRules(Consumer<ClusterSettings> listener) {
    disk.submit(
        Disk.Queue.STORAGE_STATE,
        this::readFile,
        rules -> {
          durableRules = rules;
          if (currentRules.equals(Rules.NONE)) {
            currentRules = rules;
            listener.accept(rules.settings());
          }
        });
  }

  /** Returns whether the node has either read the file or got rules from the log. */
  boolean isLoaded() {
    return durableRules != null || !currentRules.equals(Rules.NONE);
  }

  /** Returns whether the file has, or is about to get, any setting. */
  boolean hasSettings() {
    return !currentRules.settings().equals(ClusterSettings.EMPTY);
  }

  boolean isDurable() {
    return currentRules.equals(durableRules);
  }

  /** Returns whether this node has ever applied settings of the log and pair of {@code layout}. */
  boolean hasRulesOf(Layout layout) {
    return currentRules.logId() == layout.logId()
        && currentRules.historyId() == layout.getReplication().history().id();
  }

  /** The caller repeats this, which retries a failed write. */
  void storeRules(ClusterSettings settings) {
    Layout layout = context.layouts().getLayout();
    var rules = new Rules(layout.logId(), layout.getReplication().history().id(), settings);
    currentRules = rules;
    if (durableRules != null && !isWriting && !isDurable()) {
      isWriting = true;
      disk.submit(
          Disk.Queue.STORAGE_STATE,
          directory -> writeFile(directory, rules),
          failure -> finishWrite(rules, failure));
    }
  }

  private void finishWrite(Rules rules, String failure) {
    isWriting = false;
    // A write can fail after its rename.
    durableRules = failure.isEmpty() ? rules : Rules.NONE;
    if (!failure.isEmpty()
        && warningLimiter.admitMessage(context.environment().getNanoTime()) >= 0) {
      LOG.warn("Cannot store the grants, so this node confirms no change of them: {}", failure);
    }
  }

  private Rules readFile(Directory directory) {
    try {
      return file.read(directory)
          .map(stored ->
              new Rules(
                  stored.logId(),
                  stored.historyId(),
                  ClusterSettings.parseValue(stored.settings())))
          .orElse(Rules.NONE);
    } catch (IOException | IncompatibleDiskException | IllegalArgumentException e) {
      LOG.warn("Ignoring the stored grants: {}", e.getMessage());
      return Rules.NONE;
    }
  }

  /** Returns the cause of a failure, or an empty string. */
  private String writeFile(Directory directory, Rules rules) {
    var contents = new Contents(rules.logId(), rules.historyId(), rules.settings().encodeValue());
    try {
      return file.tryWrite(directory, contents) ? "" : "the disk is full";
    } catch (IOException e) {
      return e.toString();
    }
  }
}
