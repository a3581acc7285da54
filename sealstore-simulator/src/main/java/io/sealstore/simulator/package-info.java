/** Runs the production roles deterministically, in scripted scenarios and under random faults. */
@NullMarked
package io.sealstore.simulator;

import org.jspecify.annotations.NullMarked;
