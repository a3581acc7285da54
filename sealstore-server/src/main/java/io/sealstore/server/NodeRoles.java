package io.sealstore.server;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.layout.LayoutServer;
import io.sealstore.log.layout.detection.HeartbeatSender;
import io.sealstore.log.sequencer.Sequencer;
import io.sealstore.log.storage.StagingArea;
import io.sealstore.log.storage.StorageNode;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.message.AdminMessage.TimeReply;
import io.sealstore.protocol.message.AdminMessage.TimeRequest;
import io.sealstore.protocol.message.AdminMessage.TraceReply;
import io.sealstore.protocol.message.AdminMessage.TraceRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.server.access.SettingsService;
import io.sealstore.server.identity.AbandonedLog;
import io.sealstore.server.identity.LogGuard;
import io.sealstore.server.recovery.RequestGate;
import io.sealstore.server.recovery.StandbyGate;
import io.sealstore.server.recovery.WitnessService;
import io.sealstore.transaction.checkpoint.EntryValidator;
import io.sealstore.transaction.format.BatchMerger;
import io.sealstore.transaction.gateway.Gateway;
import io.sealstore.transaction.reader.Reader;
import io.sealstore.transaction.reader.TableSizeService;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.reservation.ReservationQueue;
import io.sealstore.transaction.sequencer.ConflictFilter;
import io.sealstore.transaction.sequencer.HotKeys;
import io.sealstore.transaction.standby.PeerService;

/** Starts the roles of one incarnation, for the server and the simulator alike. */
public final class NodeRoles {
  private NodeRoles() {}

  /** Starts the roles that the topology gives this node. Their handlers keep them reachable. */
  public static void start(NodeContext context, Disk disk, NodeSettings settings) {
    start(context, disk, settings, new AbandonedLog());
  }

  /** All incarnations of one process share {@code abandonedLog}. */
  public static void start(
      NodeContext context, Disk disk, NodeSettings settings, AbandonedLog abandonedLog) {
    Environment environment = context.environment();
    environment.addMessageHandler(
        MetricsRequest.class,
        (sender, request) ->
            sender.send(
                new MetricsReply(
                    request.requestId(),
                    environment.getSelf(),
                    Build.VERSION,
                    environment.getMetrics().collectSamples(),
                    environment.getMetrics().collectHistograms())));
    environment.addMessageHandler(
        TraceRequest.class,
        (sender, request) ->
            sender.send(
                new TraceReply(
                    request.requestId(),
                    environment.getSelf(),
                    environment.getNanoTime(),
                    environment.getTracer().getSpanCount(),
                    environment.getTracer().collectSpans(request.fromIndex()))));
    environment
        .getMetrics()
        .setReadinessGauge(
            "process", "The process is not stopping", () -> !context.health().isStopping);
    var node = context.getTopology().getNode(environment.getSelf().nodeId());
    var guard = new LogGuard(context, disk, abandonedLog);
    for (Role role : Role.values()) {
      if (node.hasRole(role)) {
        var _ =
            createRole(role, context.withStaging(settings.gateway().staging()), guard, settings);
      }
    }
    environment.addMessageHandler(
        TimeRequest.class,
        (sender, request) ->
            sender.send(new TimeReply(request.requestId(), environment.getWallClockMillis())));
    RoleReadiness.registerGauges(context);
    var _ = new HeartbeatSender(context, settings.layout());
  }

  private static Object createRole(
      Role role, NodeContext context, LogGuard guard, NodeSettings settings) {
    return switch (role) {
      case LAYOUT -> new LayoutServer(context, guard.getDisk(), settings.layout());
      case SEQUENCER -> createSequencer(context, settings);
      case STORAGE -> createStorage(context, guard.getDisk(), settings);
      case READER -> createReader(context, settings);
      case GATEWAY -> createGateway(context, guard, settings);
    };
  }

  private static Reader createReader(NodeContext context, NodeSettings settings) {
    var reader = new Reader(context, settings.reader());
    TableSizeService.addHandler(context, reader);
    StandbyGate.guardCommands(context);
    return reader;
  }

  private static Gateway createGateway(NodeContext context, LogGuard guard, NodeSettings settings) {
    var gateway = new Gateway(context, settings.gateway());
    guard.setGatewayBarrier(gateway.getBarrier());
    var _ =
        new RequestGate(
            context,
            new WitnessService(context, gateway.getBarrier()),
            new StandbyGate(context, gateway));
    gateway.addDuplicateFilter();
    SettingsService.addHandler(context, gateway.getRouter());
    return gateway;
  }

  private static StorageNode createStorage(NodeContext context, Disk disk, NodeSettings settings) {
    var _ =
        new StagingArea(
            context.environment(), settings.storage().maxBacklogBytes(), new BatchMerger());
    return new StorageNode(
        context,
        disk,
        settings.storage(),
        new EntryValidator(settings.reader().replayFormat())::isDecodable);
  }

  private static Sequencer createSequencer(NodeContext context, NodeSettings settings) {
    ReplayFormat format = settings.reader().replayFormat();
    var hotKeys = new HotKeys(context.environment());
    var reservations = new ReservationQueue(context.environment());
    var sequencer =
        new Sequencer(
            context,
            () -> new ConflictFilter(context.environment(), format, hotKeys, reservations));
    var _ = new PeerService(context, sequencer);
    return sequencer;
  }
}
