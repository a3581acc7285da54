/** The format of checkpoint files: sorted, compressed blocks of records, or of replay tables. */
@NullMarked
package io.sealstore.transaction.file;

import org.jspecify.annotations.NullMarked;
