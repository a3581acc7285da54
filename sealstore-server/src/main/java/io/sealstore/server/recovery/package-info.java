/** Keeps a gateway from serving a log that lacks acknowledged commits (rules 12 and 16). */
@NullMarked
package io.sealstore.server.recovery;

import org.jspecify.annotations.NullMarked;
