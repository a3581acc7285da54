/** Admits or refuses the calls of clients, and tracks each until its reply. */
@NullMarked
package io.sealstore.transaction.gateway.admission;

import org.jspecify.annotations.NullMarked;
