/** Values of the transaction layer: records, read sets and outcomes. */
@NullMarked
package io.sealstore.protocol.transaction;

import org.jspecify.annotations.NullMarked;
