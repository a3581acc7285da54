package io.sealstore.protocol.transaction;

/** One record in the result of a scan. */
public record Row(byte[] sortKey, long version, byte[] value) {}
