/** The disk of a node, on real files. */
@NullMarked
package io.sealstore.server.disk;

import org.jspecify.annotations.NullMarked;
