/** The certificate authority of a cluster. */
@NullMarked
package io.sealstore.tools.security;

import org.jspecify.annotations.NullMarked;
