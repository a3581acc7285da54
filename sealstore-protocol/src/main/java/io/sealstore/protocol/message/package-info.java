/** Every message on the wire, grouped by conversation. */
@NullMarked
package io.sealstore.protocol.message;

import org.jspecify.annotations.NullMarked;
