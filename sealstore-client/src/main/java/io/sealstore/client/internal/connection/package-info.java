/** Selects a gateway, detects its failure and moves to another. It knows nothing of requests. */
@NullMarked
package io.sealstore.client.internal.connection;

import org.jspecify.annotations.NullMarked;
