/** The ticket on-sale workload: its data, its transactions and its audit. */
@NullMarked
package io.sealstore.bench.onsale;

import org.jspecify.annotations.NullMarked;
