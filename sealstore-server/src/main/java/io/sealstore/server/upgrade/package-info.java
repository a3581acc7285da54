/** Gives stopped data directories without a log id the id of their log (rule 15). */
@NullMarked
package io.sealstore.server.upgrade;

import org.jspecify.annotations.NullMarked;
