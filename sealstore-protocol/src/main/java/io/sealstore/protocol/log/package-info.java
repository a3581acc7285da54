/** Values of the log layer: layouts and the entry format. */
@NullMarked
package io.sealstore.protocol.log;

import org.jspecify.annotations.NullMarked;
