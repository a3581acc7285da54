/** What clients sent and received, in memory and in a file. */
@NullMarked
package io.sealstore.checker.history;

import org.jspecify.annotations.NullMarked;
