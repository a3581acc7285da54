package io.sealstore.tools.standby;

import io.sealstore.client.ClientConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ReaderMessage.SettingsReply;
import io.sealstore.protocol.message.ReaderMessage.SettingsRequest;
import io.sealstore.tools.admin.FeedAdmin;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.security.ClusterSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/**
 * Finds the grants, quotas and named feeds that a forced failover may have lost. No change feed has
 * their records, so it compares both clusters.
 */
final class LostSettings {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private LostSettings() {}

  /** Returns one line for each difference. A failure is such a line too, and stops no export. */
  static List<String> listDifferences(
      ClientConfig former, ClientConfig primary, long lastCopiedPosition)
      throws InterruptedException {
    List<String> differences = new ArrayList<>();
    try {
      SettingsReply formerSettings = fetchSettings(former);
      if (formerSettings.version() > lastCopiedPosition) {
        differences.addAll(
            compareLines(listSettings(formerSettings), listSettings(fetchSettings(primary))));
      }
      differences.addAll(compareLines(fetchFeeds(former), fetchFeeds(primary)));
    } catch (IOException | CompletionException | IllegalArgumentException e) {
      differences.add("cannot compare all settings and feeds: " + e.getMessage());
    }
    return differences;
  }

  private static List<String> compareLines(List<String> formerLines, List<String> primaryLines) {
    List<String> differences = new ArrayList<>();
    formerLines.stream()
        .filter(line -> !primaryLines.contains(line))
        .forEach(line -> differences.add("only at the former primary: " + line));
    primaryLines.stream()
        .filter(line -> !formerLines.contains(line))
        .forEach(line -> differences.add("only at the new primary: " + line));
    return differences;
  }

  private static List<String> listSettings(SettingsReply reply) {
    return ClusterSettings.parseValue(reply.value()).listLines();
  }

  private static SettingsReply fetchSettings(ClientConfig config) throws IOException {
    try (var client = new AdminClient(config.toClusterAddresses())) {
      Optional<SettingsReply> result =
          client
              .collectReplies(
                  config.cluster().toTopology().getNodeIds(Role.GATEWAY),
                  id -> new SettingsRequest(id, /* knownVersion= */ 0),
                  SettingsReply.class,
                  REQUEST_TIMEOUT,
                  replies -> !replies.isEmpty())
              .join()
              .stream()
              .filter(reply -> !reply.isRestoring())
              .findFirst();
      return result.orElseThrow(
          () -> new IOException("no gateway of file=" + config.clusterFile() + " returns them"));
    }
  }

  private static List<String> fetchFeeds(ClientConfig config)
      throws IOException, InterruptedException {
    try (var admin = new FeedAdmin(config)) {
      return admin.fetchReport(/* minPosition= */ 0).feeds().stream()
          .map(feed ->
              "feed %s tables=%s partitionPrefix=%s retentionSeconds=%d"
                  .formatted(
                      feed.name(), feed.tables(), feed.partitionPrefix(), feed.retentionSeconds()))
          .toList();
    }
  }
}
