package io.sealstore.protocol.log;

/** Selects the payload fragments whose tag is in {@code [from, to)}. */
public record TagRange(int from, int to) {
  public static final TagRange ALL = new TagRange(0, 1 << Short.SIZE);
  public static final TagRange NONE = new TagRange(0, 0);

  public boolean contains(int tag) {
    return from <= tag && tag < to;
  }
}
