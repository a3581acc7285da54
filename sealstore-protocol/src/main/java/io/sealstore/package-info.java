/** The data model that clients and servers share: keys, positions and limits. */
@NullMarked
package io.sealstore;

import org.jspecify.annotations.NullMarked;
