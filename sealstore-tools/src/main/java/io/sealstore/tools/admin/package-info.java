/** An operator's requests to a running cluster. */
@NullMarked
package io.sealstore.tools.admin;

import org.jspecify.annotations.NullMarked;
