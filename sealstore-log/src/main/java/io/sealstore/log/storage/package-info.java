/** The storage role: accepts, seals, serves, trims and repairs the entries of its stripe. */
@NullMarked
package io.sealstore.log.storage;

import org.jspecify.annotations.NullMarked;
