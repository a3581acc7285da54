package io.sealstore.transaction.format;

import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import java.nio.ByteBuffer;

/** What a log entry holds. Every header section starts with the format version and the kind. */
public enum EntryKind {
  /** Transaction records, see {@link BatchEntry}. */
  BATCH,
  /** A part of a checkpoint. Only older formats have it, and the two manifests of chunks. */
  CHECKPOINT_CHUNK,
  /** Completes a checkpoint of the replay tables, and of the records of any buckets it names. */
  CHECKPOINT_MANIFEST,
  /** Asks every shard for a checkpoint that starts at or after this entry. */
  CHECKPOINT_REQUEST,
  /** Completes a checkpoint of the records of a range of buckets, without the tables. */
  SLICE_MANIFEST,
  /** Mutations of a later {@link #SPLIT_BATCH}, and no record (rule 14). */
  PAYLOAD_PART,
  /** One record, whose mutations are in earlier parts. */
  SPLIT_BATCH,
  /** Discards all earlier parts, so that a checkpoint of the replay tables can start. */
  PART_DISCARD,
  /** Lowers log time to the entry's stamp (rule 13). */
  TIME_RESET,
  /** Adds the {@link TimeHistory} of a backup, during its restore. */
  TIME_IMPORT,
  /** Names the files of the replay tables, or of a range of buckets (rule 11). */
  FILE_MANIFEST,
  /** The verdicts of earlier offsets, which a named feed may need (rule 18). Since version 5. */
  VERDICT_ARCHIVE;

  /** The size of the version and kind fields. */
  public static final int PREFIX_BYTES = 2;

  public static final byte FORMAT_VERSION = 4;

  private static final EntryKind[] KINDS = values();

  /**
   * Returns the kind of {@code entry}.
   *
   * @throws MalformedDataException if its version or kind is unknown
   */
  public static EntryKind of(byte[] entry) {
    int headerSize = entry.length < Entries.HEADER_OFFSET ? 0 : Entries.wrap(entry).getInt(0);
    if (headerSize < PREFIX_BYTES || headerSize > entry.length - Entries.HEADER_OFFSET) {
      throw new MalformedDataException(
          "headerSize=" + headerSize + " is invalid for entryBytes=" + entry.length);
    }
    checkVersion(entry[Entries.HEADER_OFFSET]);
    int kind = entry[Entries.HEADER_OFFSET + 1];
    if (kind < 0 || kind >= KINDS.length) {
      throw new MalformedDataException("entryKind=" + kind + " is unknown");
    }
    return KINDS[kind];
  }

  /** Returns whether the entry is a {@link BatchEntry}, which changes the state of replay. */
  public boolean isBatch() {
    return this == BATCH
        || hasPartReference()
        || this == PART_DISCARD
        || this == TIME_RESET
        || this == TIME_IMPORT;
  }

  boolean hasPartReference() {
    return this == PAYLOAD_PART || this == SPLIT_BATCH;
  }

  public boolean isManifest() {
    return this == CHECKPOINT_MANIFEST || this == SLICE_MANIFEST || this == FILE_MANIFEST;
  }

  /** Allocates an entry of this kind and returns a buffer that is positioned after the kind. */
  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the log format.
  public ByteBuffer allocateEntry(int headerBodyBytes, int fragmentBytesWithPrefixes) {
    return Entries.allocateEntry(PREFIX_BYTES + headerBodyBytes, fragmentBytesWithPrefixes)
        .put(FORMAT_VERSION)
        .put((byte) ordinal());
  }

  /** Returns the header section of {@code entry}, which must be of this kind, after the kind. */
  public ByteBuffer getHeaderBody(byte[] entry) {
    if (of(entry) != this) {
      throw new MalformedDataException("entryKind=" + of(entry) + " is not " + this);
    }
    return Entries.getHeader(entry).position(Entries.HEADER_OFFSET + PREFIX_BYTES);
  }

  /** Returns the format version of {@code entry}, whose kind is valid. */
  public static int getVersion(byte[] entry) {
    return entry[Entries.HEADER_OFFSET];
  }

  static void checkVersion(byte version) {
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "formatVersion=" + version + " is not a supported version, 1 to " + FORMAT_VERSION);
    }
  }
}
