package io.sealstore.protocol.transaction;

import io.sealstore.Key;

/** Requires that the record at {@code key} has {@code version}, or with 0 that it is absent. */
public record Condition(Key key, long version) {}
