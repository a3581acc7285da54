/** Runs a workload against a store, measures it and audits the result. */
@NullMarked
package io.sealstore.bench;

import org.jspecify.annotations.NullMarked;
