/** The JSON API of the gateways, on top of the asynchronous Java client. */
@NullMarked
package io.sealstore.http.api;

import org.jspecify.annotations.NullMarked;
