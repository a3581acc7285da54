package io.sealstore.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.sealstore.protocol.runtime.Worker;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A worker of a {@link NetworkHost}. Its thread starts with the first task. */
final class ThreadWorker implements Worker {
  private final NetworkHost host;
  private final ExecutorService thread;

  ThreadWorker(NetworkHost host, String name) {
    this.host = host;
    this.thread =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory(name, /* daemon= */ true));
    var unused = host.getTermination().whenComplete((result, failure) -> thread.shutdown());
  }

  @Override
  public void submitTask(Runnable task) {
    thread.execute(() -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        host.abort(e);
      }
    });
  }

  @Override
  public void postEvent(Runnable event) {
    host.execute(event);
  }
}
