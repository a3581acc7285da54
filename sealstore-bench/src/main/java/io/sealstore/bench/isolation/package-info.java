/** Measures what one client's expensive requests do to unrelated transactions. */
@NullMarked
package io.sealstore.bench.isolation;

import org.jspecify.annotations.NullMarked;
