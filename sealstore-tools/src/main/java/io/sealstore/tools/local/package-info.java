/** A cluster of processes on this machine. */
@NullMarked
package io.sealstore.tools.local;

import org.jspecify.annotations.NullMarked;
