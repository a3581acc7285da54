/** The JSON representation of keys, bytes and 64-bit integers. */
@NullMarked
package io.sealstore.http.json;

import org.jspecify.annotations.NullMarked;
