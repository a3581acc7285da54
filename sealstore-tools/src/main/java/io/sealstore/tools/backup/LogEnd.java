package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.client.SealstoreClient;
import io.sealstore.protocol.Topology;
import io.sealstore.tools.admin.ClusterAdmin;
import java.io.IOException;
import java.time.InstantSource;

/** A position that includes every commit that was acknowledged until {@code timeMillis}. */
record LogEnd(long timeMillis, ClusterDigests digests) {
  static LogEnd fetchEnd(
      SealstoreClient client, ClusterAdmin admin, Topology topology, InstantSource clock)
      throws IOException, InterruptedException {
    long timeMillis = clock.millis();
    return new LogEnd(
        timeMillis, ClusterDigests.fetchDigests(admin, topology, client.fetchLatestPosition()));
  }

  long getPosition() {
    return Position.getSnapshotAt(digests.offset());
  }
}
