package io.sealstore.transaction.store;

import io.sealstore.Key;
import org.jspecify.annotations.Nullable;

/** The live record that expires first among those that a check has visited. */
final class FirstExpiringRecord {
  private @Nullable Key key;
  private long expiryMillis = Long.MAX_VALUE;

  @Nullable Key getKey() {
    return key;
  }

  void trackRecord(long record) {
    if (Records.hasExpired(record, expiryMillis - 1)) {
      expiryMillis = Records.getExpiryMillis(record);
      key = Key.wrapEncoded(Records.copyEncodedKey(record));
    }
  }

  void clearRecord() {
    key = null;
    expiryMillis = Long.MAX_VALUE;
  }
}
