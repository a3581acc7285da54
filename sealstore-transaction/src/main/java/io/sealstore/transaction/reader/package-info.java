/** The reader role: replays the log into one shard's records and serves snapshot reads. */
@NullMarked
package io.sealstore.transaction.reader;

import org.jspecify.annotations.NullMarked;
