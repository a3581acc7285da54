/** What the roles of the shared log have in common. */
@NullMarked
package io.sealstore.log;

import org.jspecify.annotations.NullMarked;
