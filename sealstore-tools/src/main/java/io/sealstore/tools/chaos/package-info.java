/** Fault injection into the processes, connections and files of a local cluster. */
@NullMarked
package io.sealstore.tools.chaos;

import org.jspecify.annotations.NullMarked;
