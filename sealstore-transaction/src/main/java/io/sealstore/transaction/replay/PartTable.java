package io.sealstore.transaction.replay;

import io.sealstore.transaction.format.PartReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the split commits whose records have not been replayed (rule 14). Their entries hold
 * only this shard's fragments, but the full sizes decide the eviction, so all readers agree on it.
 */
final class PartTable {
  /** An entry of the kind {@code PAYLOAD_PART}. */
  record Part(long offset, byte[] entry) {}

  private static final class Upload {
    final NavigableMap<Integer, Part> partsByIndex = new TreeMap<>();
    long sizeBytes;
  }

  private final long maxBytes;
  private final SequencedMap<Long, Upload> uploadsById = new LinkedHashMap<>();
  private long sizeBytes;

  PartTable(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean isEmpty() {
    return uploadsById.isEmpty();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Ignores a later copy of a part. Evicts whole uploads, in the order of their first parts. */
  void addPart(PartReference reference, Part part, int fullSizeBytes) {
    Upload upload = uploadsById.computeIfAbsent(reference.uploadId(), _ -> new Upload());
    if (upload.partsByIndex.putIfAbsent(reference.index(), part) == null) {
      upload.sizeBytes += fullSizeBytes;
      sizeBytes += fullSizeBytes;
    }
    while (sizeBytes > maxBytes) {
      removeUpload(uploadsById.firstEntry().getKey());
    }
  }

  /** Returns the parts that a split batch names, in order, or null if any of them is missing. */
  @Nullable List<Part> findParts(PartReference reference) {
    Upload upload = uploadsById.get(reference.uploadId());
    if (upload == null) {
      return null;
    }
    var parts = upload.partsByIndex.subMap(0, reference.index()).values();
    return parts.size() == reference.index() ? List.copyOf(parts) : null;
  }

  void removeUpload(long uploadId) {
    Upload upload = uploadsById.remove(uploadId);
    sizeBytes -= upload == null ? 0 : upload.sizeBytes;
  }

  void clear() {
    uploadsById.clear();
    sizeBytes = 0;
  }
}
