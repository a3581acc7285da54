package io.sealstore.checks.history;

import io.sealstore.checks.history.Generator.Step;
import io.sealstore.checks.history.Generator.StepKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Creates the programs of the large, long and bulk worker profiles, and the initial load. */
final class ProfilePrograms {
  private final Generator generator;

  ProfilePrograms(Generator generator) {
    this.generator = generator;
  }

  /** Over 512 KiB of values, so the commit is split. */
  List<Step> createLargeProgram(boolean hasReads) {
    List<Step> steps = new ArrayList<>();
    if (hasReads) {
      steps.add(
          generator.drawPercent(50)
              ? Step.ofKeys(
                  StepKind.GET,
                  List.of(
                      generator.createKey("big"),
                      generator.createKey("big"),
                      generator.createKey(generator.drawPercent(80) ? "cold" : "kv")))
              : Step.ofRange(
                  StepKind.SCAN,
                  generator.createRange(
                      generator.createPartition(generator.drawPercent(50) ? "big" : "wide"),
                      false)));
    }
    for (int count = 2 + generator.random.nextInt(2); count > 0; count--) {
      steps.add(
          new Step(
              StepKind.PUT,
              List.of(generator.createKey("big")),
              null,
              true,
              generator.drawPercent(8) ? 1 << 20 : 180_000 + generator.random.nextInt(250_000),
              0,
              null));
    }
    steps.addAll(generator.createProgram(false, true, false));
    return steps;
  }

  /** Reads rarely written keys or narrow ranges of a busy partition, and commits after a delay. */
  List<Step> createLongProgram() {
    List<Step> steps = new ArrayList<>();
    for (int phase = 0; phase < 2; phase++) {
      addLongRead(steps, phase);
      if (phase == 0) {
        steps.add(
            Step.ofSize(
                StepKind.SLEEP,
                generator.drawPercent(85)
                    ? generator.random.nextInt(4000)
                    : generator.drawPercent(80)
                        ? generator.random.nextInt(25000)
                        : 50000 + generator.random.nextInt(20000)));
      }
    }
    if (generator.drawPercent(75)) {
      steps.add(generator.createWrite(generator.createKey(generator.selectTable())));
    }
    return steps;
  }

  private void addLongRead(List<Step> steps, int phase) {
    switch (generator.random.nextInt(phase == 0 ? 6 : 9)) {
      case 0 ->
          steps.add(
              Step.ofKeys(
                  StepKind.GET,
                  List.of(
                      generator.createKey(generator.selectColdTable()),
                      generator.createKey(generator.selectColdTable()))));
      case 1, 2 ->
          steps.add(
              Step.ofRange(
                  StepKind.SCAN,
                  generator.createRange(
                      generator.createPartition(generator.selectColdTable()), false)));
      case 3 ->
          steps.add(
              Step.ofRange(
                  StepKind.SCAN, generator.createRange(generator.createPartition("wide"), false)));
      case 4 ->
          steps.add(
              Step.ofRange(
                  StepKind.COUNTER_SCAN,
                  generator.createRange(
                      generator.createPartition(generator.drawPercent(50) ? "wide" : "cold"),
                      false)));
      case 5 -> {
        List<History.RecordKey> keys =
            new ArrayList<>(List.of(generator.createKey("cold"), generator.createKey("wide")));
        if (generator.drawPercent(10)) {
          for (int index = 0; index < 2100; index++) {
            keys.add(new History.RecordKey(generator.createPartition("cold"), "unused"));
          }
        }
        steps.add(Step.ofKeys(StepKind.GET, keys));
        steps.add(Step.ofKeys(StepKind.COUNTER, List.of(generator.createKey("cold"))));
      }
      case 6 ->
          steps.add(
              new Step(
                  StepKind.SCAN,
                  null,
                  generator.createRange(generator.createPartition(generator.selectTable()), false),
                  false,
                  2,
                  0,
                  null));
      case 7 ->
          steps.add(
              new Step(
                  StepKind.GET,
                  List.of(
                      generator.createKey("hot"),
                      generator.createKey("kv"),
                      generator.createKey("ttl")),
                  null,
                  false,
                  0,
                  0,
                  null));
      default ->
          steps.add(
              new Step(
                  StepKind.COUNTER_SCAN,
                  null,
                  generator.createRange(generator.createPartition("hot"), false),
                  false,
                  2,
                  0,
                  null));
    }
  }

  /** Returns the blind commits that fill the tables archive and shelf. */
  static List<List<Step>> createLoadPrograms() {
    List<List<Step>> programs = new ArrayList<>();
    for (int start = 0; start < Generator.ARCHIVE_PARTITION_COUNT; start += 20) {
      List<History.RecordKey> keys = new ArrayList<>();
      for (int index = start; index < start + 20; index++) {
        for (String sortKey : Generator.ARCHIVE_SORT_KEYS.subList(0, 3 + index % 3)) {
          keys.add(
              new History.RecordKey(
                  new History.Partition("archive", ("p" + index).intern()), sortKey));
        }
      }
      programs.add(List.of(new Step(StepKind.PUT, keys, null, true, 2500, 0, null)));
    }
    for (int index = 0; index < Generator.SHELF_PARTITION_COUNT; index++) {
      List<History.RecordKey> keys = new ArrayList<>();
      for (int number = 0; number < Generator.WIDE_KEY_COUNT; number += 12) {
        keys.add(
            new History.RecordKey(
                new History.Partition("shelf", ("p" + index).intern()),
                "%05d".formatted(number).intern()));
      }
      programs.add(
          List.of(
              new Step(
                  StepKind.PUT, keys, null, true, Main.getOption("shelfbytes", 700), 0, null)));
    }
    return programs;
  }

  /**
   * Reads or writes hundreds of partitions that readers have probably evicted, or scans large ones
   * whole.
   */
  private List<Step> createColdProgram() {
    String table = generator.selectElement(List.of("archive", "lease", "lease", "cold"));
    List<History.RecordKey> keys =
        Stream.generate(() -> generator.createKey(table))
            .limit(1 + generator.random.nextInt(Main.getOption("spread", 300)))
            .distinct()
            .toList();
    List<Step> steps = new ArrayList<>();
    switch (generator.random.nextInt(5)) {
      case 0, 1 ->
          steps.add(
              new Step(
                  StepKind.PUT,
                  keys,
                  null,
                  true,
                  table.equals("archive") ? 2500 : 0,
                  table.equals("lease") ? 500 + generator.random.nextInt(45_000) : 0,
                  null));
      case 2 -> {
        steps.add(new Step(StepKind.GET, keys, null, generator.drawPercent(50), 0, 0, null));
        if (generator.drawPercent(50)) {
          steps.add(Step.ofKeys(StepKind.DELETE, keys.subList(0, 1 + keys.size() / 10)));
        }
      }
      case 3 -> {
        for (History.RecordKey key : keys.subList(0, 1 + keys.size() / 5)) {
          steps.add(
              new Step(
                  StepKind.SCAN,
                  null,
                  new History.Range(
                      key.partition(), "", "", null, Integer.MAX_VALUE, generator.drawPercent(50)),
                  generator.drawPercent(50),
                  0,
                  0,
                  null));
        }
      }
      default -> {
        for (int count = 1 + generator.random.nextInt(2); count > 0; count--) {
          steps.add(
              new Step(
                  StepKind.SCAN,
                  null,
                  new History.Range(
                      generator.createPartition("shelf"),
                      "",
                      "",
                      null,
                      Integer.MAX_VALUE,
                      generator.drawPercent(50)),
                  generator.drawPercent(50),
                  0,
                  0,
                  null));
        }
      }
    }
    if (generator.drawPercent(50)) {
      steps.add(generator.createWrite(generator.createKey(generator.selectColdTable())));
    }
    return steps;
  }

  List<Step> createBulkProgram() {
    if (generator.drawPercent(60)) {
      return createColdProgram();
    }
    History.Partition partition = generator.createPartition("wide");
    int start = generator.random.nextInt(Generator.WIDE_KEY_COUNT);
    int end =
        Math.min(
            Generator.WIDE_KEY_COUNT,
            start + 1 + generator.random.nextInt(generator.drawPercent(10) ? 3000 : 200));
    History.Range range =
        new History.Range(
            partition,
            "%05d".formatted(start),
            "%05d".formatted(end),
            null,
            generator.drawPercent(70) ? Integer.MAX_VALUE : 1 + generator.random.nextInt(500),
            generator.drawPercent(50));
    if (generator.drawPercent(50)) {
      return List.of(
          Step.ofRange(generator.drawPercent(60) ? StepKind.DELETE_RANGE : StepKind.SCAN, range));
    }
    List<History.RecordKey> keys = new ArrayList<>();
    for (int index = start; index < end; index++) {
      keys.add(new History.RecordKey(partition, "%05d".formatted(index).intern()));
    }
    return List.of(
        new Step(StepKind.PUT, keys, null, true, generator.drawPercent(80) ? 0 : 600, 0, null));
  }
}
