/** Heartbeats and failure detection, on which no safety rule depends. */
@NullMarked
package io.sealstore.log.layout.detection;

import org.jspecify.annotations.NullMarked;
