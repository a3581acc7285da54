/** The node process: its roles, and the incarnations in which they run. */
@NullMarked
package io.sealstore.server;

import org.jspecify.annotations.NullMarked;
