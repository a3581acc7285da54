/** The workload that sells tickets from one bounded counter. */
@NullMarked
package io.sealstore.bench.inventory;

import org.jspecify.annotations.NullMarked;
