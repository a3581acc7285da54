/** Checks a recorded history against the consistency promises. */
@NullMarked
package io.sealstore.checker;

import org.jspecify.annotations.NullMarked;
