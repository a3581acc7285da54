/** The encodings of log entries and of the input and output of the sequencer's filter. */
@NullMarked
package io.sealstore.transaction.format;

import org.jspecify.annotations.NullMarked;
