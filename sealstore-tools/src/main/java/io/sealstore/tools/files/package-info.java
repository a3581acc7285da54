/** Files that hold a cluster's data or keys. */
@NullMarked
package io.sealstore.tools.files;

import org.jspecify.annotations.NullMarked;
