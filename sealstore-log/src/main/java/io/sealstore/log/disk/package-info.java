/** The file system as a deterministic state machine sees it. */
@NullMarked
package io.sealstore.log.disk;

import org.jspecify.annotations.NullMarked;
