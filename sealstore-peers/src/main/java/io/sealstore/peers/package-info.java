/** Runs the onsale benchmark on other stores, and compares the results. */
@NullMarked
package io.sealstore.peers;

import org.jspecify.annotations.NullMarked;
