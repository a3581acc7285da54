package io.sealstore.protocol.runtime;

/** EXPERIMENT ONLY. -Dk.NAME=a,b,c cycles through values every k.period seconds of wall time. */
public final class Knob {
  private static final long PERIOD = Long.getLong("k.period", 8) * 1000;
  private final long[] values;

  public Knob(String name, long defaultValue) {
    String text = System.getProperty("k." + name, "" + defaultValue);
    values = java.util.Arrays.stream(text.split(",")).mapToLong(Long::parseLong).toArray();
  }

  public long get() {
    return values.length == 1 ? values[0] : values[(int) (System.currentTimeMillis() / PERIOD % values.length)];
  }
}
