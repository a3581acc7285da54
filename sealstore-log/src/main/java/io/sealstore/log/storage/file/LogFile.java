package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The identity of an append-only file of records.
 *
 * @param number increases with each file of a node
 * @param salt random, and the first field of every record. Recycling renames a file to a new salt,
 *     which invalidates all of its previous records in one atomic step.
 */
public record LogFile(long number, long salt) {
  static final int FORMAT_VERSION = 4;

  /** The position of the first record. The header has a block to itself. */
  static final int HEADER_BYTES = Directory.BLOCK_BYTES;

  static final String INDEX_SUFFIX = ".index";

  private static final Pattern NAME_PATTERN = Pattern.compile("(\\d{12})-([0-9a-f]{16})\\.log");

  /** The header carries only the version and the owner of its {@link Envelope}. */
  public record Header() {}

  static Envelope<Header> createHeaderEnvelope(DiskOwner owner) {
    return new Envelope<>(Header.class, FORMAT_VERSION, owner).withSameTypeSince(1);
  }

  static Optional<LogFile> parseName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new LogFile(
                Long.parseLong(matcher.group(1)), HexFormat.fromHexDigitsToLong(matcher.group(2))))
        : Optional.empty();
  }

  public String getName() {
    return String.format(Locale.ROOT, "%012d-%016x.log", number, salt);
  }

  String getIndexName() {
    return getName() + INDEX_SUFFIX;
  }
}
