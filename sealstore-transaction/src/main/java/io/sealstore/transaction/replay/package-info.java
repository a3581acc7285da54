/** Decides transactions as a pure function of the log prefix (rules 8 and 9). */
@NullMarked
package io.sealstore.transaction.replay;

import org.jspecify.annotations.NullMarked;
