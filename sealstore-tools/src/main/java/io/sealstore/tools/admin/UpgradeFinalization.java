package io.sealstore.tools.admin;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.AdminMessage.FinalizeRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Raises the cluster version to that of this build, which ends the chance of a rollback. */
public final class UpgradeFinalization {
  /** The versions are equal if nothing had to change. */
  public record Result(int previousVersion, int clusterVersion) {}

  private UpgradeFinalization() {}

  /** It can be repeated safely. */
  public static Result finalizeUpgrade(ClusterAdmin admin, Duration timeout)
      throws IOException, InterruptedException {
    int version = VersionRange.SUPPORTED.highest();
    admin.bindToLog();
    Layout layout = admin.fetchLayout();
    if (!layout.isBootstrapped()) {
      throw new IOException("no layout server that answers knows a layout");
    }
    if (layout.clusterVersion() < version) {
      // Any one server can carry the request out, so none gets it unless all would accept it.
      for (String nodeId : admin.getConfig().toTopology().getNodeIds(Role.LAYOUT)) {
        Optional<String> refusal =
            admin
                .sendCommand(nodeId, id -> new FinalizeRequest(id, version, /* isDryRun= */ true))
                .join();
        if (refusal.isPresent()) {
          throw new IOException("nothing was changed: " + refusal.get());
        }
      }
      admin.waitForChange(
          timeout,
          "repeat this command, and roll no node back",
          status -> {
            if (status.layout().clusterVersion() >= version) {
              return Optional.empty();
            }
            admin.sendToLayoutNodes(id -> new FinalizeRequest(id, version, /* isDryRun= */ false));
            return Optional.of("no epoch has clusterVersion=" + version + " yet");
          });
    }
    return new Result(layout.clusterVersion(), version);
  }
}
