/**
 * Has the JIT compiler compile a node's code before its traffic. See
 * journal/decisions/cold-start.md.
 */
@NullMarked
package io.sealstore.tools.warmup;

import org.jspecify.annotations.NullMarked;
