/** The cluster's time, which no single wrong clock can change. */
@NullMarked
package io.sealstore.transaction.time;

import org.jspecify.annotations.NullMarked;
