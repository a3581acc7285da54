/** The nodes of a cluster and the assignment of partitions to shards. */
@NullMarked
package io.sealstore.protocol;

import org.jspecify.annotations.NullMarked;
