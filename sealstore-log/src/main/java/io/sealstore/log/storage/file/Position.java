package io.sealstore.log.storage.file;

/** A position of the shared log. Positions are ordered by epoch, and then by offset. */
public record Position(long epoch, long offset) {
  static final Position NONE = new Position(0, 0);

  /** Returns the offset if this position belongs to {@code expectedEpoch}, and otherwise 0. */
  public long getOffsetIn(long expectedEpoch) {
    return epoch == expectedEpoch ? offset : 0;
  }

  /** Returns this instance unless {@code other} is higher. */
  Position selectHigher(Position other) {
    return other.epoch > epoch || (other.epoch == epoch && other.offset > offset) ? other : this;
  }
}
