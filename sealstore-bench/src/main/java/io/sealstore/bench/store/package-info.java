/** What a workload needs from a store, and its implementation on Sealstore's public client. */
@NullMarked
package io.sealstore.bench.store;

import org.jspecify.annotations.NullMarked;
