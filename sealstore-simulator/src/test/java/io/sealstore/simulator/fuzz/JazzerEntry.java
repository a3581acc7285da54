package io.sealstore.simulator.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What {@code scripts/fuzz} runs. Jazzer prescribes the names of the two fuzzer methods. */
public final class JazzerEntry {
  private static FuzzTarget target;

  private JazzerEntry() {}

  /** Writes the seeds of each target below the directory {@code arguments[0]}, and lists them. */
  public static void main(String[] arguments) throws IOException {
    for (FuzzTarget each : FuzzTarget.values()) {
      Path directory = Files.createDirectories(Path.of(arguments[0], each.name()));
      List<byte[]> seeds = each.createSeeds();
      for (int index = 0; index < seeds.size(); index++) {
        Files.write(directory.resolve("seed-" + index), seeds.get(index));
      }
      System.out.println(each);
    }
  }

  public static void fuzzerInitialize() {
    target = FuzzTarget.valueOf(System.getProperty("fuzz.target"));
    target.createSeeds();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    target.checkInput(input);
  }
}
