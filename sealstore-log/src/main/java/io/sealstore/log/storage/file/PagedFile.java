package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A stored file as it lies on a disk. Its name holds its identity, so a start reads no contents.
 *
 * <pre>
 * page = contents, padded with zeros; u32 crc32c of those, xor the page index and the file's hash
 * </pre>
 */
public record PagedFile(StoredFile file, int pageBytes) {
  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          Directory.STORED_FILE_PREFIX
              + "(\\d{1,19})-(\\d{1,9})-(\\d{1,18})-(\\p{XDigit}{16})(\\p{XDigit}{16})");

  static Optional<StoredFile> parseName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    var hash =
        new FileHash(
            HexFormat.fromHexDigitsToLong(matcher.group(4)),
            HexFormat.fromHexDigitsToLong(matcher.group(5)));
    return Optional.of(
        new StoredFile(
            Long.parseUnsignedLong(matcher.group(1)),
            Integer.parseInt(matcher.group(2)),
            Long.parseLong(matcher.group(3)),
            hash));
  }

  public String getName() {
    return Directory.formatStoredFileName(file);
  }

  long getDiskBytes() {
    return Math.ceilDiv(file.sizeBytes(), getContentBytes()) * pageBytes;
  }

  /** Returns the size of the chunk at the page boundary {@code position}: at least one page. */
  public int computeChunkBytes(long position, long maxBytes) {
    long pageCount = Math.max(1, maxBytes / pageBytes);
    return Math.toIntExact(Math.min(pageCount * getContentBytes(), file.sizeBytes() - position));
  }

  /** Writes {@code contents} at the page boundary {@code position}. Blocks. */
  void writeChunk(DiskFile handle, long position, byte[] contents) throws IOException {
    int contentBytes = getContentBytes();
    long firstPageIndex = position / contentBytes;
    byte[] pages = new byte[Math.ceilDiv(contents.length, contentBytes) * pageBytes];
    for (int index = 0; index * pageBytes < pages.length; index++) {
      int start = index * contentBytes;
      int sizeBytes = Math.min(contentBytes, contents.length - start);
      System.arraycopy(contents, start, pages, index * pageBytes, sizeBytes);
      int checksum = computeChecksum(pages, index * pageBytes, firstPageIndex + index);
      Bytes.putInt(pages, index * pageBytes + contentBytes, checksum);
    }
    handle.write(ByteBuffer.wrap(pages), firstPageIndex * pageBytes);
  }

  /** Returns no bytes if a page of the range is damaged, unreadable or missing. Blocks. */
  byte[] readRange(Directory directory, DiskFile handle, long position, int sizeBytes)
      throws IOException {
    int contentBytes = getContentBytes();
    long firstPageIndex = position / contentBytes;
    int skippedBytes = (int) (position % contentBytes);
    byte[] pages = new byte[Math.ceilDiv(skippedBytes + sizeBytes, contentBytes) * pageBytes];
    ByteBuffer target = ByteBuffer.wrap(pages);
    new BlockReader(directory).readRange(getName(), handle, target, firstPageIndex * pageBytes);
    if (target.hasRemaining()) {
      return new byte[0];
    }
    ByteBuffer contents = ByteBuffer.allocate(sizeBytes);
    for (int start = 0; start < pages.length; start += pageBytes) {
      if (Bytes.getInt(pages, start + contentBytes)
          != computeChecksum(pages, start, firstPageIndex + start / pageBytes)) {
        return new byte[0];
      }
      contents.put(
          pages, start + skippedBytes, Math.min(contentBytes - skippedBytes, contents.remaining()));
      skippedBytes = 0;
    }
    return contents.array();
  }

  private int getContentBytes() {
    return pageBytes - Integer.BYTES;
  }

  /** A page of another file or position fails it too. */
  private int computeChecksum(byte[] pages, int start, long pageIndex) {
    var checksum = new CRC32C();
    checksum.update(pages, start, getContentBytes());
    return (int) (checksum.getValue() ^ pageIndex ^ file.hash().lowBits());
  }
}
