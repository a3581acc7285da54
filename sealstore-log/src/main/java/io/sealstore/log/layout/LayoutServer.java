package io.sealstore.log.layout;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.MonitoredDisk;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.layout.detection.FailureDetector;
import io.sealstore.log.layout.detection.LagDetector;
import io.sealstore.log.layout.detection.LinkMonitor;
import io.sealstore.log.layout.detection.MemberHistory;
import io.sealstore.log.layout.detection.NodeClassifier;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.detection.ProgressMonitor;
import io.sealstore.log.layout.paxos.Acceptor;
import io.sealstore.log.layout.paxos.AcceptorStore;
import io.sealstore.log.layout.paxos.RestartQuery;
import io.sealstore.log.layout.reconfiguration.Controller;
import io.sealstore.log.layout.reconfiguration.EpochLog;
import io.sealstore.log.layout.status.ClusterGauges;
import io.sealstore.log.layout.status.DiskBudgetReporter;
import io.sealstore.log.layout.status.DiskPressureReporter;
import io.sealstore.log.layout.status.StatusReporter;
import io.sealstore.log.layout.status.TrimLeases;
import io.sealstore.protocol.message.AdminMessage.AcceptLossRequest;
import io.sealstore.protocol.message.AdminMessage.AdvanceRequest;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.protocol.message.AdminMessage.DrainRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.AdminMessage.StopPermitRequest;
import io.sealstore.protocol.message.LayoutMessage.LossReport;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.PauseAwareClock;

/** The layout role: a Paxos acceptor, a failure detector and a controller, wired together. */
public final class LayoutServer {
  public LayoutServer(NodeContext context, Disk disk, LayoutSettings settings) {
    Environment environment = context.environment();
    var cluster = new ClusterView(context);
    var monitoredDisk = new MonitoredDisk(environment, disk);
    context.health().isLayoutDiskStalled = monitoredDisk::isStalled;
    context.health().isLayoutDiskBusy = monitoredDisk::isBusy;
    var store = new AcceptorStore(context, monitoredDisk);
    var restartQuery = new RestartQuery(context, cluster, store, settings);
    new Acceptor(environment, store, restartQuery);

    var clock = new PauseAwareClock(environment, /* maxStepNanos= */ settings.tickNanos() * 5 / 4);
    var monitor = new NodeMonitor(environment, cluster, clock, settings);
    var links = new LinkMonitor(context, cluster, monitor, clock, settings);
    var progress = new ProgressMonitor(context, cluster, monitor, links, clock, settings);
    var lags = new LagDetector(environment, cluster, monitor, progress, settings);
    var detector = new FailureDetector(environment, cluster, monitor, progress, links, settings);

    var history = new MemberHistory(context, monitor, settings);
    var budget = new DiskBudgetReporter(environment, cluster, monitor, detector);
    var classifier =
        new NodeClassifier(
            context, cluster, monitor, detector, links, history, budget::getCheckpointBytes);
    var diskPressure = new DiskPressureReporter(environment, cluster, monitor, classifier);
    new ReplicationHandler(environment, cluster);
    new RoleConfirmer(context, cluster, store);
    var leases = new TrimLeases(context, cluster);
    new UpgradeFinalizer(environment, cluster, monitor, leases);
    var epochLog = new EpochLog(context, cluster, monitor);
    var controller =
        new Controller(
            context,
            cluster,
            monitor,
            detector,
            classifier,
            history,
            epochLog,
            store,
            restartQuery,
            settings);
    context.topologies().addListener(monitor::updateNodes);
    monitor.setFailedReconnectListener(controller::checkCluster);
    detector.setChangeListener(controller::checkCluster);
    environment.scheduleRepeatedly(
        settings.tickNanos(),
        () -> {
          clock.advanceTime();
          monitor.checkIsolation();
          progress.checkProgress();
          lags.sampleWatermark();
          diskPressure.updatePressure();
          controller.checkCluster();
          // All commits wait for this timeout, so it is not rounded up to a tick.
          long remainingNanos = monitor.getNanosUntilSequencerTimeout();
          if (remainingNanos > 0 && remainingNanos < settings.tickNanos()) {
            environment.schedule(remainingNanos, controller::checkCluster);
          }
        });

    var admin = new AdminHandler(cluster, monitor, classifier, controller);
    var reporter =
        new StatusReporter(
            context,
            cluster,
            monitor,
            progress,
            links,
            lags,
            classifier,
            epochLog,
            leases,
            () -> controller.findRefusal().or(detector::findPeerRefusal));
    ClusterGauges.registerGauges(environment.getMetrics(), reporter);
    addAdminHandlers(environment, admin, reporter);
    environment.addMessageHandler(
        StopPermitRequest.class, new StopPermits(environment, monitor)::handleRequest);
    environment.addMessageHandler(
        LossReport.class, (_, report) -> cluster.getAmendments().reportLoss(report.lostWitness()));
  }

  private static void addAdminHandlers(
      Environment environment, AdminHandler admin, StatusReporter reporter) {
    environment.addMessageHandler(
        BootstrapRequest.class, (sender, request) -> sender.send(admin.handleBootstrap(request)));
    environment.addMessageHandler(
        AdvanceRequest.class, (sender, request) -> sender.send(admin.handleAdvance(request)));
    environment.addMessageHandler(
        AcceptLossRequest.class, (sender, request) -> sender.send(admin.handleAcceptLoss(request)));
    environment.addMessageHandler(
        DeclareLostRequest.class,
        (sender, request) -> sender.send(admin.handleDeclareLost(request)));
    environment.addMessageHandler(
        DrainRequest.class, (sender, request) -> sender.send(admin.handleDrain(request)));
    environment.addMessageHandler(
        StatusRequest.class,
        (sender, request) ->
            sender.send(new StatusReply(request.requestId(), reporter.createStatus())));
  }
}
