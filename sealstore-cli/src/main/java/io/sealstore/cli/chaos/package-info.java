/** Fault injection into the processes, connections and files of a local cluster. */
@NullMarked
package io.sealstore.cli.chaos;

import org.jspecify.annotations.NullMarked;
