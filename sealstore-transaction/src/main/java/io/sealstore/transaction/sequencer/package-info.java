/** What the sequencer knows of transactions: its advisory filter of conflicts (rule 9). */
@NullMarked
package io.sealstore.transaction.sequencer;

import org.jspecify.annotations.NullMarked;
