package io.sealstore.transaction.store;

import io.sealstore.Key;

/** A version of a record whose expiry time log time has reached. A pin may keep it present. */
public record DueRecord(Key key, long version, long expiryMillis) {}
