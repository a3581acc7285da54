package io.sealstore.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.GarbageCollectionNotificationInfo;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer;
import io.sealstore.transport.NetworkHost;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.jspecify.annotations.Nullable;

/** Passes the garbage collector's pauses to the {@link Tracer} of the current incarnation. */
final class PauseTracer {
  private volatile @Nullable NetworkHost host;

  PauseTracer() {
    for (GarbageCollectorMXBean collector : listPausingCollectors()) {
      ((NotificationEmitter) collector)
          .addNotificationListener((notification, _) -> recordPause(notification), null, null);
    }
  }

  /** Concurrent collectors also report their cycles as a collector, but those stop no thread. */
  static List<GarbageCollectorMXBean> listPausingCollectors() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> !collector.getName().endsWith("Cycles"))
        .toList();
  }

  void attachTo(NetworkHost newHost) {
    host = newHost;
  }

  /** The notification follows the end of the pause within about a millisecond. */
  private void recordPause(Notification notification) {
    NetworkHost currentHost = host;
    if (currentHost != null) {
      long endNanos = currentHost.getNanoTime();
      var collection =
          GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
      long startNanos = endNanos - MILLISECONDS.toNanos(collection.getGcInfo().getDuration());
      var span =
          new Tracer.Span(
              TraceStage.COLLECTOR_PAUSE, Tracer.NO_ID, Tracer.NO_ID, 1, startNanos, endNanos);
      currentHost.execute(() -> currentHost.getEnvironment().getTracer().recordSpan(span));
    }
  }
}
