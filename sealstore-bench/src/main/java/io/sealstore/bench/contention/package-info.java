/** Transactions that compete for keys, on a real or a simulated cluster. */
@NullMarked
package io.sealstore.bench.contention;

import org.jspecify.annotations.NullMarked;
