/**
 * The files in which a reader caches its shard: immutable sorted runs of records, the replay
 * tables, the verdicts, and the manifest that names them. Methods that use files block, so they run
 * in disk tasks.
 */
@NullMarked
package io.sealstore.transaction.file;

import org.jspecify.annotations.NullMarked;
