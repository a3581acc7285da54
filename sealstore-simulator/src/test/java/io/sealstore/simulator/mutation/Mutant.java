package io.sealstore.simulator.mutation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A source patch that breaks one condition of a rule of the protocol. Rule 0 is failure detection,
 * which affects only liveness. An entry has three lines:
 *
 * <pre>
 * rule name module/class check
 * - text that occurs once in the class; a space matches any white space
 * + its replacement
 * </pre>
 *
 * @param check {@link #SEEDS}, or the name of the test class that must fail
 */
record Mutant(int rule, String name, Path file, String check, String search, String replacement) {
  static final String SEEDS = "seeds";

  private static final Pattern ENTRY =
      Pattern.compile("(\\d+) (\\S+) (\\w+)/(\\S+) (\\S+)\n- (.+)\n\\+ ?(.*)");

  /** Reads the files of all packages. The working directory is that of this module. */
  static List<Mutant> loadMutants() throws IOException {
    List<Mutant> mutants = new ArrayList<>();
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/mutants"))) {
      for (Path file : files.sorted().toList()) {
        mutants.addAll(parseMutants(Files.readString(file)));
      }
    }
    mutants.sort(Comparator.comparingInt(Mutant::rule));
    return mutants;
  }

  private static List<Mutant> parseMutants(String text) {
    return Stream.of(text.replaceAll("(?m)^#.*\n", "").strip().split("\n\n+"))
        .map(Mutant::parseMutant)
        .toList();
  }

  /** Returns the patched source. Any white space matches, so formatting cannot break a patch. */
  String applyPatch() throws IOException {
    Pattern pattern =
        Pattern.compile(
            Stream.of(search.split(" ")).map(Pattern::quote).collect(Collectors.joining("\\s*")));
    String source = Files.readString(file);
    long matchCount = pattern.matcher(source).results().count();
    if (matchCount != 1) {
      throw new IllegalStateException(
          "mutant=%s has matchCount=%d in file=%s; update its entry"
              .formatted(name, matchCount, file));
    }
    return pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(replacement));
  }

  private static Mutant parseMutant(String text) {
    Matcher entry = ENTRY.matcher(text);
    if (!entry.matches()) {
      throw new IllegalArgumentException("entry=" + text + " is malformed");
    }
    return new Mutant(
        Integer.parseInt(entry.group(1)),
        entry.group(1) + "-" + entry.group(2),
        Path.of(
            "../sealstore-%1$s/src/main/java/io/sealstore/%1$s/%2$s.java"
                .formatted(entry.group(3), entry.group(4))),
        entry.group(5),
        entry.group(6),
        entry.group(7));
  }
}
