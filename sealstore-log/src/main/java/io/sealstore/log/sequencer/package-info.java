/** The sequencer, which grants offsets, fills holes and releases the log prefix. */
@NullMarked
package io.sealstore.log.sequencer;

import org.jspecify.annotations.NullMarked;
