/** An operator's requests to a running cluster. */
@NullMarked
package io.sealstore.cli.admin;

import org.jspecify.annotations.NullMarked;
