package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.transaction.file.VerdictPage;
import io.sealstore.transaction.format.EntryKind;
import java.nio.ByteBuffer;

/** The entries that archive verdicts in the log (rule 18). Replay receives only their header. */
public final class ArchiveEntries {
  /** Selects the page of an entry. */
  public static final TagRange PAGE_TAGS = CheckpointEntries.METADATA_TAGS;

  /** The entry has all verdicts of {@code [fromOffset, toOffset)}. */
  @Since(5)
  public record ArchiveHeader(long fromOffset, long toOffset) {
    public ArchiveHeader {
      if (fromOffset <= 0 || toOffset <= fromOffset) {
        throw new IllegalArgumentException(
            "fromOffset=" + fromOffset + " and toOffset=" + toOffset + " are no range");
      }
    }
  }

  private ArchiveEntries() {}

  public static byte[] encodeEntry(ArchiveHeader header, VerdictPage page) {
    byte[] headerBody = RecordCodec.encode(header);
    byte[] fragment = RecordCodec.encode(page);
    ByteBuffer entry =
        EntryKind.VERDICT_ARCHIVE
            .allocateEntry(headerBody.length, Entries.FRAGMENT_PREFIX_BYTES + fragment.length)
            .put(headerBody);
    Entries.beginFragment(entry, CheckpointEntries.METADATA_TAG, fragment.length);
    return entry.put(fragment).array();
  }

  public static ArchiveHeader decodeHeader(byte[] entry) {
    return CheckpointEntries.decodeRecord(
        ArchiveHeader.class, EntryKind.VERDICT_ARCHIVE.getHeaderBody(entry));
  }

  /** {@code entry} must have been fetched with {@link #PAGE_TAGS}. */
  public static VerdictPage decodePage(byte[] entry) {
    return CheckpointEntries.decodeRecord(VerdictPage.class, CheckpointEntries.getMetadata(entry));
  }

  static void checkEntry(byte[] entry) {
    decodeHeader(entry);
    decodePage(entry);
  }
}
