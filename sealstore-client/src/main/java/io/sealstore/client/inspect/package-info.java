/** Reads and compares what individual nodes hold of the log. */
@NullMarked
package io.sealstore.client.inspect;

import org.jspecify.annotations.NullMarked;
