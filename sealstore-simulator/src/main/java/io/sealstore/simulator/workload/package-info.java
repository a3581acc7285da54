/** Random transactions, and the check of their results against the log. */
@NullMarked
package io.sealstore.simulator.workload;

import org.jspecify.annotations.NullMarked;
