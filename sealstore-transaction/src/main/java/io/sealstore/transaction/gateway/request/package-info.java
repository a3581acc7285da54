/** Requests that take a gateway several steps. */
@NullMarked
package io.sealstore.transaction.gateway.request;

import org.jspecify.annotations.NullMarked;
