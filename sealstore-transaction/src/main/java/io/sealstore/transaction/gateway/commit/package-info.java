/** Checks, batches and appends commits, pins and purges. */
@NullMarked
package io.sealstore.transaction.gateway.commit;

import org.jspecify.annotations.NullMarked;
