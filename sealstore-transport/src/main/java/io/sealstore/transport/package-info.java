/** Runs state machines on Netty event loops and connects them over TCP. */
@NullMarked
package io.sealstore.transport;

import org.jspecify.annotations.NullMarked;
