/** The multi-version records of one shard, stored outside the Java heap. */
@NullMarked
package io.sealstore.transaction.store;

import org.jspecify.annotations.NullMarked;
