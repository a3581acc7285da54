package io.sealstore.protocol.transaction;

import io.sealstore.Key;

/** One record in the result of a table scan. */
public record TableRow(Key key, long version, byte[] value) {}
