/** Times every call of the client API, one call at a time. */
@NullMarked
package io.sealstore.bench.api;

import org.jspecify.annotations.NullMarked;
