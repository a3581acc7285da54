/** Checks every message against an independent model of the log and its state. */
@NullMarked
package io.sealstore.simulator.oracle;

import org.jspecify.annotations.NullMarked;
