/** The client as a deterministic state machine. Applications must not use this package. */
@NullMarked
package io.sealstore.client.internal;

import org.jspecify.annotations.NullMarked;
