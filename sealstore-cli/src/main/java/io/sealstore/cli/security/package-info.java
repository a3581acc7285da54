/** The certificate authority of a cluster. */
@NullMarked
package io.sealstore.cli.security;

import org.jspecify.annotations.NullMarked;
