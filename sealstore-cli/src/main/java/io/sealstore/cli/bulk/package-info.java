/** Bulk writes, and the import and export of tables as JSON Lines. */
@NullMarked
package io.sealstore.cli.bulk;

import org.jspecify.annotations.NullMarked;
