/** The commands that pair two clusters and change their roles. */
@NullMarked
package io.sealstore.tools.standby;

import org.jspecify.annotations.NullMarked;
