/** Injects random faults within the tolerance. */
@NullMarked
package io.sealstore.simulator.fault;

import org.jspecify.annotations.NullMarked;
