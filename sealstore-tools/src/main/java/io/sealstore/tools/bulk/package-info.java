/** Bulk writes, and the import and export of tables as JSON Lines. */
@NullMarked
package io.sealstore.tools.bulk;

import org.jspecify.annotations.NullMarked;
