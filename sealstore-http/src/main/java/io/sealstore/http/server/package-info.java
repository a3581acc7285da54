/** A small HTTP/1.1 server with bounded memory, client certificates and origin checks. */
@NullMarked
package io.sealstore.http.server;

import org.jspecify.annotations.NullMarked;
