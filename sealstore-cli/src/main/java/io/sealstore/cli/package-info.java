/** The subcommands of {@code sealstore}. */
@NullMarked
package io.sealstore.cli;

import org.jspecify.annotations.NullMarked;
