/** Identities, their permissions and their TLS credentials. */
@NullMarked
package io.sealstore.transport.security;

import org.jspecify.annotations.NullMarked;
