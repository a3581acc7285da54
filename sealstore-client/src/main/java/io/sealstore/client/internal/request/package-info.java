/**
 * Sends a request on a connection until it has a reply or fails. It knows nothing of transactions.
 */
@NullMarked
package io.sealstore.client.internal.request;

import org.jspecify.annotations.NullMarked;
