/** The consensus on the next layout (rules 3 and 4). */
@NullMarked
package io.sealstore.log.layout.paxos;

import org.jspecify.annotations.NullMarked;
