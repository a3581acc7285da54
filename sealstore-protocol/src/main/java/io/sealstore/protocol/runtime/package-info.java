/**
 * What a deterministic state machine needs from its host: network, clock, randomness and metrics.
 */
@NullMarked
package io.sealstore.protocol.runtime;

import org.jspecify.annotations.NullMarked;
