package io.sealstore.protocol.transaction;

import io.sealstore.Key;

/**
 * One write of the transaction that committed at {@code position}. The value of a {@linkplain
 * Key#isCounter counter} is its big-endian result, and a counter is never deleted.
 */
public record ChangeRow(long position, Key key, boolean isDelete, byte[] value) {}
