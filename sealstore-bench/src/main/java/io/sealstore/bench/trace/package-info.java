/** Joins the spans of all nodes into the latency budgets of commits and reads. */
@NullMarked
package io.sealstore.bench.trace;

import org.jspecify.annotations.NullMarked;
