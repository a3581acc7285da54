/** Selects the snapshot and the time of a read, and routes it to the readers. */
@NullMarked
package io.sealstore.transaction.gateway.read;

import org.jspecify.annotations.NullMarked;
