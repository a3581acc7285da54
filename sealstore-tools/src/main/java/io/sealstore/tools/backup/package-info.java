/** Online backup of the log, and restore to a commit position. */
@NullMarked
package io.sealstore.tools.backup;

import org.jspecify.annotations.NullMarked;
