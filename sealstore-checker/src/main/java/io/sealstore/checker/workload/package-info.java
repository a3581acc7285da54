/** A workload whose history can be checked. */
@NullMarked
package io.sealstore.checker.workload;

import org.jspecify.annotations.NullMarked;
