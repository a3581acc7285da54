/** The HTTP interface of a node. */
@NullMarked
package io.sealstore.http;

import org.jspecify.annotations.NullMarked;
