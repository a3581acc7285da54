/** Writes checkpoints into the log, trims the log below them and restores readers (rule 11). */
@NullMarked
package io.sealstore.transaction.checkpoint;

import org.jspecify.annotations.NullMarked;
