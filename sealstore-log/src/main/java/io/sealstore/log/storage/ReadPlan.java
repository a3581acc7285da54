package io.sealstore.log.storage;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.storage.file.EntryIndex;
import io.sealstore.log.storage.file.EntryLocation;
import io.sealstore.log.storage.file.EntryReader;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@link ReadEntries}, resolved against the cache and the index. It then refers to no shared
 * state, so a disk task can build the reply.
 */
final class ReadPlan {
  private static final int MAX_ENTRY_COUNT = 8192;
  private static final byte[] ABSENT = new byte[0];

  private final int maxReplyBytes;
  private final int maxReadBytes;
  private final TagRange tags;

  /** For each planned offset: the cached entry, {@link #ABSENT}, or null if it is on disk. */
  private final List<byte @Nullable []> sources = new ArrayList<>();

  private final List<EntryLocation> locations = new ArrayList<>();
  private final List<EntryLocation> damagedLocations = new ArrayList<>();
  private final List<byte[]> replyEntries = new ArrayList<>();
  private long cachedBytes;
  private long replyBytes;
  private long lastMissingOffset;

  ReadPlan(ReadEntries request, ReadLimiter limiter, EntryIndex index, EntryCache cache) {
    this.maxReplyBytes = limiter.getMaxReplyBytes();
    this.maxReadBytes = limiter.getMaxReadBytes();
    this.tags = request.tags();
    long diskBytes = 0;
    for (long offset : request.offsets()) {
      byte[] entry =
          offset < index.getTrimOffset() ? ABSENT : cache.findEntry(request.epoch(), offset);
      EntryLocation location = entry == null ? index.findEntry(request.epoch(), offset) : null;
      if (location != null) {
        sources.add(null);
        locations.add(location);
        diskBytes += location.getEntrySize();
      } else {
        sources.add(entry == null ? ABSENT : entry);
        lastMissingOffset = entry == null ? offset : lastMissingOffset;
        cachedBytes += entry == null ? 0 : entry.length;
      }
      // A queued plan keeps its cached entries from being collected.
      if (sources.size() == MAX_ENTRY_COUNT
          || diskBytes >= maxReadBytes
          || cachedBytes >= maxReplyBytes) {
        break;
      }
    }
  }

  /** Returns 0 if this node has every planned entry that is not trimmed. */
  long getLastMissingOffset() {
    return lastMissingOffset;
  }

  boolean needsDisk() {
    return !locations.isEmpty();
  }

  /** Builds the reply of a plan that does not need the disk. */
  ReadPlan readFromCache() {
    for (byte[] entry : sources) {
      if (entry == null || !addToReply(entry)) {
        break;
      }
    }
    return this;
  }

  /** Builds the reply in a disk task. */
  ReadPlan readFromDisk(Directory directory, EntryReader reader) throws IOException {
    EntryReader.Cursor cursor = reader.openCursor(directory, locations);
    int locationIndex = 0;
    for (byte[] cachedEntry : sources) {
      byte[] entry = cachedEntry;
      if (entry == null) {
        if (cursor.isReadLimitReached(maxReadBytes)) {
          break;
        }
        EntryLocation location = locations.get(locationIndex++);
        entry = cursor.readNextEntry();
        if (entry == null) {
          damagedLocations.add(location);
          entry = ABSENT;
        }
      }
      if (!addToReply(entry)) {
        break;
      }
    }
    return this;
  }

  List<byte[]> getReplyEntries() {
    return replyEntries;
  }

  List<EntryLocation> getDamagedLocations() {
    return damagedLocations;
  }

  /** Returns whether the reply has room for more. It exceeds its bound by at most one entry. */
  private boolean addToReply(byte[] entry) {
    byte[] selectedEntry = entry.length == 0 ? entry : Entries.selectFragments(entry, tags);
    replyEntries.add(selectedEntry);
    replyBytes += selectedEntry.length;
    return replyBytes < maxReplyBytes;
  }
}
