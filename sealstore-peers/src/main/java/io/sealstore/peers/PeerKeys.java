package io.sealstore.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import java.nio.ByteBuffer;
import java.util.List;

/** Flattens keys to table, slash, partition key size, partition key and sort key. */
final class PeerKeys {
  private PeerKeys() {}

  static byte[] encodeKey(Key key) {
    byte[] prefix = encodeTablePrefix(key.getTable());
    byte[] partitionKey = key.getPartitionKeyBytes();
    return ByteBuffer.allocate(
            prefix.length + Short.BYTES + partitionKey.length + key.getSortKeySize())
        .put(prefix)
        .putShort((short) partitionKey.length)
        .put(partitionKey)
        .put(key.getSortKeyBytes())
        .array();
  }

  static byte[][] encodeKeys(List<Key> keys) {
    return keys.stream().map(PeerKeys::encodeKey).toArray(byte[][]::new);
  }

  static Key decodeKey(String table, byte[] encoded) {
    ByteBuffer buffer = ByteBuffer.wrap(encoded).position(encodeTablePrefix(table).length);
    byte[] partitionKey = new byte[buffer.getShort()];
    byte[] sortKey = new byte[buffer.get(partitionKey).remaining()];
    buffer.get(sortKey);
    return Key.of(table, partitionKey, sortKey);
  }

  static byte[] encodeTablePrefix(String table) {
    return (table + '/').getBytes(UTF_8);
  }

  /** Returns the lowest key above all keys of {@code table}. */
  static byte[] encodeTableEnd(String table) {
    return (table + (char) ('/' + 1)).getBytes(UTF_8);
  }
}
