/** Serves the change feed from the log. */
@NullMarked
package io.sealstore.transaction.gateway.feed;

import org.jspecify.annotations.NullMarked;
