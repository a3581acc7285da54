package io.sealstore.log.client;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link FilePublisher#publishFiles}. Its manifest is appended only in an epoch in
 * which f+1 named members have confirmed each file. Nobody repairs an unpublished file, so copies
 * of an earlier epoch may be gone although the cluster is fully replicated again.
 */
public final class Publication {
  private static final byte[] NO_FILTER_INPUT = {};

  /** The manifest of one epoch. */
  private final class ManifestAppend implements Append {
    private final long epoch = getLayout().epoch();
    private final byte[] entry = createManifest.apply(files);

    @Override
    public byte[] getFilterInput() {
      return NO_FILTER_INPUT;
    }

    @Override
    public int getEntryBytes() {
      return entry.length;
    }

    @Override
    public int getRecordCount() {
      return EXCLUSIVE;
    }

    @Override
    public byte[] createEntry() {
      return entry;
    }

    @Override
    public void handlePosition(long grantedEpoch, long offset, byte[] filterOutput) {}

    @Override
    public void handleLoss() {
      appender.startAppend(this);
    }

    /** A request for an offset names the current epoch, and no other sequencer answers it. */
    @Override
    public boolean tryWithdraw() {
      return isClosed || getLayout().epoch() != epoch;
    }

    @Override
    public boolean mayUseReserve() {
      return true;
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final LogAppender appender;
  private final long uploadOffset;
  private final List<UploadSource> sources;
  private final Function<List<StoredFile>, byte[]> createManifest;

  /** The replies to earlier requests may predate this publication. */
  private final long minRequestId;

  private final Map<Member, Long> availableBytesByMember = new HashMap<>();

  /** The members that have confirmed each file in the current epoch. */
  private final Map<StoredFile, Set<Member>> holdersByFile = new LinkedHashMap<>();

  private List<StoredFile> files = List.of();
  private @Nullable ManifestAppend append;
  private long quorumNanos = Long.MAX_VALUE;
  private boolean isManifestAllowed = true;
  private boolean isClosed;

  Publication(
      NodeContext context,
      LogAppender appender,
      long minRequestId,
      long uploadOffset,
      List<UploadSource> sources,
      Function<List<StoredFile>, byte[]> createManifest) {
    this.context = context;
    this.environment = context.environment();
    this.appender = appender;
    this.uploadOffset = uploadOffset;
    this.sources = List.copyOf(sources);
    this.createManifest = createManifest;
    this.minRequestId = minRequestId;
  }

  /** Ends the retries. A manifest that was sent can still be released. */
  public void close() {
    isClosed = true;
    cancelAppend();
  }

  /** The upload continues without this. It can be withheld only in the event that started it. */
  public void setManifestAllowed(boolean isAllowed) {
    isManifestAllowed = isAllowed;
    appendIfDurable();
  }

  boolean isClosed() {
    return isClosed;
  }

  Optional<UploadSource> findSource(StoredFile file) {
    int index = isClosed ? -1 : files.indexOf(file);
    return index < 0 ? Optional.empty() : Optional.of(sources.get(index));
  }

  void restartConfirmation() {
    cancelAppend();
    holdersByFile.values().forEach(Set::clear);
    quorumNanos = Long.MAX_VALUE;
    sendRequests();
  }

  void retryRequests() {
    if (!isPlaced() && hasInventories(getLayout().getQuorumSize())) {
      placeFiles();
    }
    sendRequests();
    appendIfDurable();
  }

  void addInventory(Inventory inventory) {
    if (inventory.requestId() >= minRequestId && !isPlaced()) {
      availableBytesByMember.put(inventory.replica(), inventory.availableBytes());
      if (hasInventories(Integer.MAX_VALUE)) {
        placeFiles();
        sendRequests();
      }
    }
  }

  void recordCopy(FileStored stored) {
    Set<Member> holders = holdersByFile.get(stored.file());
    if (holders != null
        && stored.epoch() == getLayout().epoch()
        && getStripe(stored.file()).isNamed(stored.replica())) {
      holders.add(stored.replica());
      appendIfDurable();
    }
  }

  boolean isPlaced() {
    return files.size() == sources.size();
  }

  /** Returns whether each stripe has {@code minCount} replies, or those of all its members. */
  private boolean hasInventories(int minCount) {
    return getLayout().isBootstrapped()
        && getLayout().stripes().stream()
            .allMatch(stripe ->
                stripe.selectNodeIds(availableBytesByMember::containsKey).size()
                    >= Math.min(minCount, stripe.members().size()));
  }

  private void placeFiles() {
    long[] availableBytes =
        getLayout().stripes().stream().mapToLong(this::computeQuorumBytes).toArray();
    List<StoredFile> placedFiles = new ArrayList<>();
    for (UploadSource source : sources) {
      int stripeIndex =
          IntStream.range(0, availableBytes.length)
              .boxed()
              .max(Comparator.comparingLong(index -> availableBytes[index]))
              .orElseThrow();
      availableBytes[stripeIndex] -= source.sizeBytes();
      var file = new StoredFile(uploadOffset, stripeIndex, source.sizeBytes(), source.hash());
      placedFiles.add(file);
      holdersByFile.put(file, new HashSet<>());
    }
    files = List.copyOf(placedFiles);
  }

  /** Returns the space that f+1 of the members which have replied have, so f may be full. */
  private long computeQuorumBytes(Group stripe) {
    return stripe.members().stream()
        .map(availableBytesByMember::get)
        .filter(Objects::nonNull)
        .sorted(Comparator.reverseOrder())
        .limit(getLayout().getQuorumSize())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private void sendRequests() {
    if (append == null) {
      holdersByFile.forEach((file, holders) ->
          getStripe(file)
              .selectNodeIds(member -> !holders.contains(member))
              .forEach(nodeId -> environment.getPeer(nodeId).send(new StoreFile(file))));
    }
  }

  /** The other members get a short time to finish, which saves their repair. */
  private void appendIfDurable() {
    if (append != null || !isPlaced() || !hasCopies(getLayout().getQuorumSize())) {
      return;
    }
    quorumNanos = Math.min(quorumNanos, environment.getNanoTime());
    if (isManifestAllowed
        && (hasCopies(Integer.MAX_VALUE)
            || environment.getNanoTime() - quorumNanos >= Timing.MAX_LAG_NANOS / 2)) {
      append = new ManifestAppend();
      appender.startAppend(append);
    }
  }

  /** Returns whether each file has {@code minCount} copies, or one on every member. */
  private boolean hasCopies(int minCount) {
    return holdersByFile.entrySet().stream()
        .allMatch(holders ->
            holders.getValue().size()
                >= Math.min(minCount, getStripe(holders.getKey()).members().size()));
  }

  private void cancelAppend() {
    if (append != null) {
      appender.completeAppend(append);
      append = null;
    }
  }

  private Group getStripe(StoredFile file) {
    return getLayout().getOwners(file.stripeIndex());
  }

  private Layout getLayout() {
    return context.layouts().getLayout();
  }
}
