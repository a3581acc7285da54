/** Turns the calls of the client API into requests: attempts, commits, scans and the feed. */
@NullMarked
package io.sealstore.client.internal.transaction;

import org.jspecify.annotations.NullMarked;
