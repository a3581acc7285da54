/** Copies the log of a primary into its standby, and changes their roles (rule 19). */
@NullMarked
package io.sealstore.transaction.standby;

import org.jspecify.annotations.NullMarked;
