/** The Java client. Start at {@link io.sealstore.client.SealstoreClient}. */
@NullMarked
package io.sealstore.client;

import org.jspecify.annotations.NullMarked;
