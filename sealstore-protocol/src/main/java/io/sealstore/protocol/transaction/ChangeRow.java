package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.codec.Varint;

/**
 * One write of the transaction that committed at {@code position}. The value of a {@linkplain
 * Key#isCounter counter} is its big-endian result, and a counter is never deleted.
 *
 * @param expiryMillis the expiry time of a put, or {@link Mutation#NO_EXPIRY}
 * @param isExpired whether expiry caused the delete
 */
public record ChangeRow(
    long position,
    Key key,
    boolean isDelete,
    byte[] value,
    @Varint long expiryMillis,
    boolean isExpired) {}
