package io.sealstore.protocol.message;

/**
 * A message: an immutable record with a {@link WireId}. Neither its sender nor its receiver changes
 * the arrays and lists in it.
 */
public sealed interface Message
    permits AdminMessage, ClientMessage, FileMessage, LayoutMessage, LogMessage, ReaderMessage {}
