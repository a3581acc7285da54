package io.sealstore.server;

import com.sun.management.OperatingSystemMXBean;
import io.netty.buffer.PooledByteBufAllocator;
import io.sealstore.protocol.runtime.Metrics;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The resource usage of this process. Unlike a role's counters, it spans incarnations. */
final class ProcessMetrics {
  private final OperatingSystemMXBean operatingSystem =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final List<GarbageCollectorMXBean> pausingCollectors =
      PauseTracer.listPausingCollectors();

  void registerWith(Metrics metrics) {
    Runtime runtime = Runtime.getRuntime();
    metrics.setGauge("process_id", "Operating system process id", ProcessHandle.current()::pid);
    metrics.setGauge(
        "process_cpu_micros_total",
        "User and system CPU time of all threads",
        () -> TimeUnit.NANOSECONDS.toMicros(operatingSystem.getProcessCpuTime()));
    metrics.setGauge(
        "process_heap_used_bytes",
        "Java heap in use, including garbage",
        () -> runtime.totalMemory() - runtime.freeMemory());
    metrics.setGauge("process_heap_max_bytes", "Limit of the Java heap", runtime::maxMemory);
    metrics.setGauge(
        "process_network_buffer_bytes",
        "Direct memory of the network buffer pool",
        PooledByteBufAllocator.DEFAULT.metric()::usedDirectMemory);
    metrics.setGauge(
        "process_gc_pauses_total",
        "Garbage collection pauses",
        () -> pausingCollectors.stream().mapToLong(bean -> bean.getCollectionCount()).sum());
    metrics.setGauge(
        "process_gc_pause_millis_total",
        "Duration of all garbage collection pauses",
        () -> pausingCollectors.stream().mapToLong(bean -> bean.getCollectionTime()).sum());
  }
}
