/** The operations of the log: append, read barrier, fetch and tail. */
@NullMarked
package io.sealstore.log.client;

import org.jspecify.annotations.NullMarked;
