package io.sealstore.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Stores all fields of a YCSB record in one value, as length-prefixed names and contents. */
final class FieldCodec {
  private FieldCodec() {}

  static byte[] encodeFields(Map<String, byte[]> fields) {
    List<byte[]> parts = new ArrayList<>();
    fields.forEach((name, content) -> {
      parts.add(name.getBytes(UTF_8));
      parts.add(content);
    });
    ByteBuffer buffer =
        ByteBuffer.allocate(parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum());
    parts.forEach(part -> buffer.putInt(part.length).put(part));
    return buffer.array();
  }

  static Map<String, byte[]> decodeFields(byte[] value) {
    Map<String, byte[]> fields = new LinkedHashMap<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(value); buffer.hasRemaining(); ) {
      fields.put(new String(readPart(buffer), UTF_8), readPart(buffer));
    }
    return fields;
  }

  private static byte[] readPart(ByteBuffer buffer) {
    byte[] part = new byte[buffer.getInt()];
    buffer.get(part);
    return part;
  }
}
