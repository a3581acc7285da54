/** What a layout server reports to operators and to the other roles. */
@NullMarked
package io.sealstore.log.layout.status;

import org.jspecify.annotations.NullMarked;
