/** Failure detection and reconfiguration: layout Paxos, seal, placement and cluster status. */
@NullMarked
package io.sealstore.log.layout;

import org.jspecify.annotations.NullMarked;
