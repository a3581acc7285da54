/** The steps of an upgrade that an operator runs. */
@NullMarked
package io.sealstore.tools.upgrade;

import org.jspecify.annotations.NullMarked;
