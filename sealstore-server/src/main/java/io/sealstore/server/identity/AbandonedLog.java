package io.sealstore.server.identity;

import io.sealstore.protocol.log.LogIds;

/**
 * The log that an earlier incarnation of this process has left because it did not run. A node
 * without a disk would otherwise join it again whenever its layout nodes answer first.
 */
public final class AbandonedLog {
  volatile long logId = LogIds.NONE;
}
