/** Distributes the cluster's settings, and applies them to the messages of clients. */
@NullMarked
package io.sealstore.server.access;

import org.jspecify.annotations.NullMarked;
