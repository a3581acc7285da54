package io.sealstore.protocol.runtime;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

/** Prototype switches. Each line of the file is one phase, and all machines switch by the clock. */
public final class Knob {
  private static final List<Knob> KNOBS = new CopyOnWriteArrayList<>();

  static {
    String file = System.getProperty("knobs");
    if (file != null) {
      var thread = new Thread(() -> followSchedule(Path.of(file)), "knobs");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private final String name;
  private final long defaultValue;
  public volatile long value;

  public Knob(String name, long defaultValue) {
    this.name = name;
    this.defaultValue = defaultValue;
    this.value = defaultValue;
    KNOBS.add(this);
  }

  private static void followSchedule(Path file) {
    while (true) {
      try {
        Thread.sleep(1000 - System.currentTimeMillis() % 1000 + 1);
        List<String> lines = Files.readAllLines(file);
        Map<String, Long> values = new HashMap<>();
        for (String item : lines.get((int) (System.currentTimeMillis() / 5000 % lines.size())).split(" ")) {
          String[] parts = item.split("=");
          if (parts.length == 2) {
            values.put(parts[0].replace(System.getProperty("role") + ".", ""), Long.parseLong(parts[1]));
          }
        }
        KNOBS.forEach(knob -> knob.value = values.getOrDefault(knob.name, knob.defaultValue));
      } catch (Exception e) {
        // The file is being replaced.
      }
    }
  }

  public static final Knob DEFER = new Knob("defer", 1), PERCENT = new Knob("pct", 0), MIN_PEERS = new Knob("peers", 16), RELEASE = new Knob("rel", 0), SLOT = new Knob("slot", 0),
      BIND = new Knob("bind", 0), PACE = new Knob("pace", 500), STEP = new Knob("step", 256), PUSH = new Knob("push", 0),
      ACK_CONNECTION = new Knob("ackconn", 0), CHECKPOINT = new Knob("ckpt", 1), SPIN = new Knob("spin", 0),
      BARRIER = new Knob("barrier", 1), DIRECT = new Knob("direct", 0), CONGESTION = new Knob("cc", 0),
      SOURCES = new Knob("sources", 2), EARLY = new Knob("early", 0), AFFINITY = new Knob("aff", 0);
  public static volatile Runnable writeOutput = () -> {};
}
