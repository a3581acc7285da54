package io.sealstore.protocol.message;

import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.StoredFile;
import java.util.List;

/** The file service of the storage nodes. Wire ids 110 to 119. */
public sealed interface FileMessage extends Message {
  /** The most bytes that one read may request. */
  int MAX_READ_BYTES = 1 << 20;

  /** The first cluster version with {@link ErasureRequest}. */
  int ERASURE_VERSION = 6;

  static boolean isValidRange(StoredFile file, long position, int sizeBytes) {
    return position >= 0
        && sizeBytes > 0
        && sizeBytes <= MAX_READ_BYTES
        && position <= file.sizeBytes() - sizeBytes;
  }

  /**
   * Asks a member of the file's stripe to copy it from the sender, with {@link ReadUpload}. The
   * sender repeats this until the reply {@link FileStored}.
   */
  @WireId(110)
  record StoreFile(StoredFile file) implements FileMessage {}

  /** {@code file} is durable on {@code replica}, whose newest layout is that of {@code epoch}. */
  @WireId(111)
  record FileStored(long epoch, Member replica, StoredFile file) implements FileMessage {}

  /** Reads from the sender of a {@link StoreFile}. The reply is {@link FileData}. */
  @WireId(112)
  record ReadUpload(long requestId, StoredFile file, long position, int sizeBytes)
      implements FileMessage {}

  /** Reads from any storage node. The reply is {@link FileData}. */
  @WireId(113)
  record ReadFile(long requestId, StoredFile file, long position, int sizeBytes)
      implements FileMessage {}

  /** The requested bytes, or none if the sender lacks an intact copy of them. */
  @WireId(114)
  record FileData(long requestId, byte[] bytes) implements FileMessage {}

  /** Asks a storage node for its {@link Inventory}. */
  @WireId(115)
  record InventoryRequest(long requestId) implements FileMessage {}

  /**
   * The files on the disk of {@code replica}, whose newest layout is that of {@code epoch}.
   *
   * @param availableBytes its capacity, less its live files and uploads
   * @param isVerified whether it has written or read all of its files, with no damage since
   * @param files the complete files without known damage
   * @param obsoleteFiles all files, damaged and partial ones too, that await their deletion
   */
  @WireId(116)
  record Inventory(
      long requestId,
      long epoch,
      Member replica,
      long anchorOffset,
      long availableBytes,
      boolean isVerified,
      List<StoredFile> files,
      List<StoredFile> obsoleteFiles)
      implements FileMessage {}

  /**
   * Asks a storage node that has trimmed its log below {@code trimOffset} to finish its present log
   * files and never to recycle them. Any of them may hold trimmed entries, also behind its records.
   * The sender repeats this until the {@link ErasureReply} shows the state that it needs.
   */
  @WireId(117)
  @Since(ERASURE_VERSION)
  record ErasureRequest(long requestId, long trimOffset) implements FileMessage {}

  /**
   * The state of the log files from before the first such request.
   *
   * @param areFilesFinished whether none takes new records, so that the next trim deletes them
   */
  @WireId(118)
  @Since(ERASURE_VERSION)
  record ErasureReply(long requestId, boolean areFilesFinished, boolean areFilesDeleted)
      implements FileMessage {}
}
