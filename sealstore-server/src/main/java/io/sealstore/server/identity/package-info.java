/** Keeps the disks and processes of other nodes and logs out of a cluster (rule 15). */
@NullMarked
package io.sealstore.server.identity;

import org.jspecify.annotations.NullMarked;
