package io.sealstore.transaction;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.Disk.Task;
import io.sealstore.protocol.runtime.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** A disk on which every operation but the listing of its empty directory fails at once. */
public final class FailedDisk implements Disk {
  private static final Directory DIRECTORY =
      (Directory)
          Proxy.newProxyInstance(
              Directory.class.getClassLoader(),
              new Class<?>[] {Directory.class},
              (_, method, _) -> {
                if (method.getName().equals("listFiles")) {
                  return List.of();
                }
                throw new IOException("method=" + method.getName() + " fails on this disk");
              });

  private final Environment environment;

  public FailedDisk(Environment environment) {
    this.environment = environment;
  }

  @Override
  public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
    environment.schedule(
        0,
        () -> {
          try {
            onCompletion.accept(task.run(DIRECTORY));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
