package io.sealstore.client;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.SortKeyRange;

/**
 * An immutable requirement on the state at the position of a {@linkplain
 * SealstoreClient#commitConditionally(TransactionOptions, java.util.List,
 * java.util.function.Consumer) conditional transaction}. The servers compare it.
 */
public final class Precondition {
  private final Condition condition;

  private Precondition(Condition condition) {
    this.condition = condition;
  }

  /**
   * The record has the {@linkplain VersionedRecord#version version}, or is absent for {@link
   * VersionedRecord#ABSENT_VERSION}.
   */
  public static Precondition ofVersion(Key key, long version) {
    return new Precondition(Condition.ofVersion(key, version));
  }

  /** There is no record at {@code key}. */
  public static Precondition ofAbsence(Key key) {
    return ofVersion(key, VersionedRecord.ABSENT_VERSION);
  }

  /** There is a record at {@code key}. */
  public static Precondition ofPresence(Key key) {
    return ofPrefix(key, new byte[0]);
  }

  /** The record has exactly {@code value}. */
  public static Precondition ofValue(Key key, byte[] value) {
    return new Precondition(Condition.ofValue(key, value.clone()));
  }

  /** The record exists, and its value starts with {@code prefix}. */
  public static Precondition ofPrefix(Key key, byte[] prefix) {
    return new Precondition(Condition.ofPrefix(key, prefix.clone()));
  }

  /**
   * The record at {@code key} has not been put or deleted, and has not expired, after {@code
   * position}. An absent record needs that snapshot, like {@link #ofUnchangedRange}.
   */
  public static Precondition ofUnchangedKey(Key key, Position position) {
    return new Precondition(Condition.ofUnchangedKey(key, position.value()));
  }

  /** The range of {@code query} has no record. Its limit and order are irrelevant. */
  public static Precondition ofEmptyRange(ScanQuery query) {
    return new Precondition(Condition.ofEmptyRange(query.getPartition(), getRange(query)));
  }

  /**
   * No record in the whole range of {@code query} has been put or deleted after {@code position},
   * the {@linkplain TransactionResult#position position of a result}. If the cluster has discarded
   * that snapshot, the transaction fails with {@link NotAppliedException.Reason#SNAPSHOT_TOO_OLD}.
   */
  public static Precondition ofUnchangedRange(ScanQuery query, Position position) {
    return new Precondition(
        Condition.ofUnchangedRange(query.getPartition(), getRange(query), position.value()));
  }

  /** Returns the key of the record, or the key with an empty sort key in the range's partition. */
  public Key getKey() {
    return condition.key();
  }

  /** Returns the form on the wire, which is internal. */
  public Condition getCondition() {
    return condition;
  }

  @Override
  public String toString() {
    return condition.kind() + " of key=" + condition.key();
  }

  private static SortKeyRange getRange(ScanQuery query) {
    return new SortKeyRange(query.getFrom(), query.getTo());
  }
}
