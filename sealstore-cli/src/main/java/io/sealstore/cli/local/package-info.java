/** A cluster of processes on this machine. */
@NullMarked
package io.sealstore.cli.local;

import org.jspecify.annotations.NullMarked;
