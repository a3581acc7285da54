/** A real store for an application's tests. Start with {@link SealstoreExtension}. */
@NullMarked
package io.sealstore.testkit;

import org.jspecify.annotations.NullMarked;
