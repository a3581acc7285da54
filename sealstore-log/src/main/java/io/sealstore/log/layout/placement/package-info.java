/** Decides when the epoch should end, and which members the next layout names. */
@NullMarked
package io.sealstore.log.layout.placement;

import org.jspecify.annotations.NullMarked;
