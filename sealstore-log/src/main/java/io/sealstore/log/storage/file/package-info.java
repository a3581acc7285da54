/** The files of a storage node: their format, index, group fsync, allocation and recovery. */
@NullMarked
package io.sealstore.log.storage.file;

import org.jspecify.annotations.NullMarked;
