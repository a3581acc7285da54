/** Seals an epoch and gets its successor decided (rule 5). */
@NullMarked
package io.sealstore.log.layout.reconfiguration;

import org.jspecify.annotations.NullMarked;
