/** The binary encoding of messages and other records. */
@NullMarked
package io.sealstore.protocol.codec;

import org.jspecify.annotations.NullMarked;
