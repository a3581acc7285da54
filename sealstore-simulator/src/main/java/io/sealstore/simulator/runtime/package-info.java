/** The simulated clock, processes and network. */
@NullMarked
package io.sealstore.simulator.runtime;

import org.jspecify.annotations.NullMarked;
