/** What all parts of a layout server share: the nodes, the layout and the quorums of rule 4. */
@NullMarked
package io.sealstore.log.layout.cluster;

import org.jspecify.annotations.NullMarked;
