/** The binding of the Yahoo! Cloud Serving Benchmark. */
@NullMarked
package io.sealstore.ycsb;

import org.jspecify.annotations.NullMarked;
