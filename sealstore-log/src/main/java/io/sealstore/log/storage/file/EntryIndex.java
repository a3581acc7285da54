package io.sealstore.log.storage.file;

import io.sealstore.protocol.log.Layout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What a node holds, by epoch and offset, in about 12 bytes per entry. A page covers consecutive
 * offsets of one stripe and one epoch. An entry and a marker of one position are independent: a
 * recovery that misses the marker keeps the entry (rule 5).
 */
public final class EntryIndex {
  private static final int PAGE_SLOTS = 512;
  private static final long ABSENT = 0;
  private static final long PENDING = -1;

  private record PageKey(long epoch, int stripeIndex, long pageNumber)
      implements Comparable<PageKey> {
    @Override
    public int compareTo(PageKey other) {
      if (epoch != other.epoch) {
        return Long.compare(epoch, other.epoch);
      }
      return stripeIndex != other.stripeIndex
          ? Integer.compare(stripeIndex, other.stripeIndex)
          : Long.compare(pageNumber, other.pageNumber);
    }
  }

  private final class Page {
    final PageKey key;
    final long[] extents = new long[PAGE_SLOTS];
    final @Nullable LogFile[] files = new LogFile[PAGE_SLOTS];
    final BitSet markers = new BitSet();
    int entryCount;

    Page(PageKey key) {
      this.key = key;
    }

    long getOffset(int slot) {
      return (key.pageNumber() * PAGE_SLOTS + slot) * stripeCount + key.stripeIndex();
    }

    @Nullable EntryLocation findEntry(int slot) {
      LogFile file = files[slot];
      return file == null
          ? null
          : new EntryLocation(key.epoch(), getOffset(slot), file, extents[slot]);
    }

    void setSlot(int slot, @Nullable LogFile file, long extent) {
      entryCount += (file == null ? 0 : 1) - (files[slot] == null ? 0 : 1);
      files[slot] = file;
      extents[slot] = extent;
    }
  }

  /** Visits each entry once. It omits those that are trimmed or dropped before it reaches them. */
  public final class Scan {
    private final List<PageKey> keys;
    private int keyIndex;
    private int slot;

    private Scan(List<PageKey> keys) {
      this.keys = keys;
    }

    /** Returns entries until their size reaches {@code maxBytes}, and none at the end. */
    public List<EntryLocation> collectNextEntries(long maxBytes) {
      List<EntryLocation> locations = new ArrayList<>();
      long totalBytes = 0;
      for (; keyIndex < keys.size(); keyIndex++, slot = 0) {
        Page page = pages.get(keys.get(keyIndex));
        while (page != null && slot < PAGE_SLOTS) {
          EntryLocation location = page.findEntry(slot++);
          if (location != null) {
            locations.add(location);
            totalBytes += RecordFormat.getRecordSize(location.getEntrySize());
            if (totalBytes >= maxBytes) {
              return locations;
            }
          }
        }
      }
      return locations;
    }
  }

  private final int stripeCount;
  private final NavigableMap<PageKey, Page> pages = new TreeMap<>();
  private @Nullable Page lastUsedPage;
  private long trimOffset = Layout.FIRST_OFFSET;
  private long highestEpoch;

  /** {@code stripeCount} affects only the density of the pages, never an answer. */
  EntryIndex(int stripeCount) {
    this.stripeCount = stripeCount;
  }

  /** Returns the offset below which the index holds nothing. */
  public long getTrimOffset() {
    return trimOffset;
  }

  /** Returns the highest epoch of any record that was added, or 0. */
  public long getHighestEpoch() {
    return highestEpoch;
  }

  public boolean hasDurableEntry(long epoch, long offset) {
    return getExtent(epoch, offset) > ABSENT;
  }

  /** Returns whether the entry is neither durable nor waiting for an fsync. */
  public boolean lacksEntry(long epoch, long offset) {
    return getExtent(epoch, offset) == ABSENT;
  }

  public boolean hasDurableMarker(long epoch, long offset) {
    Page page = findPage(epoch, offset);
    return page != null && page.markers.get(getSlot(offset));
  }

  /** Returns the location of the entry if it is durable. */
  public @Nullable EntryLocation findEntry(long epoch, long offset) {
    Page page = findPage(epoch, offset);
    return page == null ? null : page.findEntry(getSlot(offset));
  }

  /**
   * Lists the durable entries of {@code epoch} as triples {@code (firstOffset, stride, count)}. The
   * list is short if {@code stride} is the stripe count of that epoch.
   */
  public long[] collectEntryRuns(long epoch, int stride) {
    var runs = new LongArrayList();
    var offsets = LongStream.builder();
    for (Page page : getPages(epoch)) {
      if (page.entryCount == PAGE_SLOTS && stride == stripeCount) {
        appendRun(runs, page.getOffset(0), stride, PAGE_SLOTS);
        continue;
      }
      for (int slot = 0; slot < PAGE_SLOTS; slot++) {
        if (page.extents[slot] > ABSENT) {
          if (stride == stripeCount) {
            appendRun(runs, page.getOffset(slot), stride, 1);
          } else {
            offsets.add(page.getOffset(slot));
          }
        }
      }
    }
    // The pages of another stripe count interleave the offsets of the epoch's stripe.
    offsets.build().sorted().forEachOrdered(offset -> appendRun(runs, offset, stride, 1));
    return runs.toLongArray();
  }

  public long[] collectMarkerOffsets(long epoch) {
    var offsets = LongStream.builder();
    for (Page page : getPages(epoch)) {
      page.markers.stream().forEach(slot -> offsets.add(page.getOffset(slot)));
    }
    return offsets.build().toArray();
  }

  /**
   * Starts a scan of the entries that are durable now. It begins at a random page, so that a node
   * which restarts before its scans end still reaches every entry.
   */
  public Scan startScan(RandomGenerator random) {
    List<PageKey> keys = new ArrayList<>(pages.keySet());
    Collections.rotate(keys, random.nextInt());
    return new Scan(keys);
  }

  void markPending(long epoch, long offset) {
    getOrCreatePage(epoch, offset).setSlot(getSlot(offset), null, PENDING);
  }

  /** Adds a durable record unless it is trimmed. A later copy of an entry replaces an earlier. */
  void addRecord(long epoch, long offset, LogFile file, long extent) {
    highestEpoch = Math.max(highestEpoch, epoch);
    if (offset < trimOffset) {
      return;
    }
    Page page = getOrCreatePage(epoch, offset);
    if (Extents.getEntrySize(extent) == 0) {
      page.markers.set(getSlot(offset));
    } else {
      page.setSlot(getSlot(offset), file, extent);
    }
  }

  void removeEntry(long epoch, long offset) {
    getOrCreatePage(epoch, offset).setSlot(getSlot(offset), null, ABSENT);
  }

  void trimBelow(long newTrimOffset) {
    trimOffset = newTrimOffset;
    lastUsedPage = null;
    pages.values().removeIf(page -> page.getOffset(PAGE_SLOTS - 1) < trimOffset);
    for (Page page : pages.values()) {
      for (int slot = 0; page.getOffset(slot) < trimOffset; slot++) {
        page.setSlot(slot, null, ABSENT);
        page.markers.clear(slot);
      }
    }
  }

  private static void appendRun(LongArrayList runs, long firstOffset, int stride, int count) {
    int countIndex = runs.size() - 1;
    if (!runs.isEmpty()
        && runs.getLong(countIndex - 2) + stride * runs.getLong(countIndex) == firstOffset) {
      runs.setLong(countIndex, runs.getLong(countIndex) + count);
    } else {
      runs.addLong(firstOffset);
      runs.addLong(stride);
      runs.addLong(count);
    }
  }

  private Collection<Page> getPages(long epoch) {
    return pages.subMap(new PageKey(epoch, 0, 0), new PageKey(epoch, stripeCount, 0)).values();
  }

  private long getExtent(long epoch, long offset) {
    Page page = findPage(epoch, offset);
    return page == null ? ABSENT : page.extents[getSlot(offset)];
  }

  private @Nullable Page findPage(long epoch, long offset) {
    if (offset < trimOffset) {
      return null;
    }
    PageKey key = createKey(epoch, offset);
    if (lastUsedPage == null || lastUsedPage.key.compareTo(key) != 0) {
      lastUsedPage = pages.get(key);
    }
    return lastUsedPage;
  }

  private Page getOrCreatePage(long epoch, long offset) {
    Page page = findPage(epoch, offset);
    return page != null ? page : pages.computeIfAbsent(createKey(epoch, offset), Page::new);
  }

  private PageKey createKey(long epoch, long offset) {
    return new PageKey(
        epoch, Layout.getStripeIndex(offset, stripeCount), offset / stripeCount / PAGE_SLOTS);
  }

  private int getSlot(long offset) {
    return (int) (offset / stripeCount % PAGE_SLOTS);
  }
}
