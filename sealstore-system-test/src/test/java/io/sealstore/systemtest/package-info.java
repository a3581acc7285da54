/** Tests of the architecture and of real sealstore processes. */
@NullMarked
package io.sealstore.systemtest;

import org.jspecify.annotations.NullMarked;
