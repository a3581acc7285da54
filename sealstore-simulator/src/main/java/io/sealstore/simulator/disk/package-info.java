/** A simulated disk that loses, tears and damages data. */
@NullMarked
package io.sealstore.simulator.disk;

import org.jspecify.annotations.NullMarked;
