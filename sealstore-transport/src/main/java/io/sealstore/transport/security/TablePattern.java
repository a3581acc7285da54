package io.sealstore.transport.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.TableSize;
import java.util.List;

/** The name of a table, or a prefix followed by {@code *}. It matches no reserved table. */
public final class TablePattern {
  public static final String ALL_TABLES = "*";

  private final boolean isPrefix;
  private final String name;
  private final byte[] nameBytes;

  /** Throws {@link IllegalArgumentException} if {@code text} is not a pattern. */
  public TablePattern(String text) {
    isPrefix = text.endsWith(ALL_TABLES);
    name = isPrefix ? text.substring(0, text.length() - 1) : text;
    nameBytes = name.getBytes(UTF_8);
    if (name.contains(ALL_TABLES)) {
      throw new IllegalArgumentException("table=" + text + " has a * before its end");
    }
    if (!text.equals(ALL_TABLES)) {
      Key.checkTable(name);
    }
  }

  public boolean matchesTable(String table) {
    return !table.startsWith("$") && (isPrefix ? table.startsWith(name) : table.equals(name));
  }

  /** Returns the total of the matching tables. */
  public TableSize sumSizes(List<TableSize> sizes) {
    return sizes.stream()
        .filter(size -> matchesTable(size.name()))
        .reduce(new TableSize(name, 0, 0), TableSize::addSize);
  }

  /** Tests the encoded key of a record or a counter. */
  public boolean matchesKey(byte[] bytes, int keyOffset) {
    return isPrefix
        ? Key.hasTablePrefix(bytes, keyOffset, nameBytes) && !Key.isInSystemTable(bytes, keyOffset)
        : Key.isInTable(bytes, keyOffset, nameBytes);
  }

  /** Returns the start of the idempotency keys that a grant of this pattern covers. */
  public String getIdempotencyKeyPrefix() {
    return isPrefix ? name : name + "/";
  }
}
