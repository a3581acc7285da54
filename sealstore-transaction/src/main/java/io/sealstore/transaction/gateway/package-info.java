/** The gateway, which batches the commits of many clients into entries and routes their reads. */
@NullMarked
package io.sealstore.transaction.gateway;

import org.jspecify.annotations.NullMarked;
