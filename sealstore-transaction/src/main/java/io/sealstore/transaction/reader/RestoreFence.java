package io.sealstore.transaction.reader;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.transaction.replay.Replayer;

/**
 * The counter that is not 0 while a backup is being restored. Every reader holds every counter, so
 * all shards refuse to serve the partial data, also after a restart.
 */
public final class RestoreFence {
  /** The name of the counter. */
  public static final Key COUNTER_NAME = Key.ofSystemTable("restore", new byte[0], new byte[0]);

  /** Explains a refusal. */
  public static final String DETAIL =
      "the cluster holds an incomplete restore; if no restore is running, delete the data"
          + " directories of all nodes and restore again";

  private static final Key COUNTER_KEY = COUNTER_NAME.toCounterKey();

  private RestoreFence() {}

  public static boolean isSet(Replayer replayer) {
    return replayer.getCounterValue(COUNTER_KEY) != 0;
  }

  /** The restore itself only selects snapshots, as the origin positions of its writes. */
  static boolean isAllowed(ClientMessage request) {
    return request instanceof ReadRequest read && read.keys().isEmpty();
  }
}
