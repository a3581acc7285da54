package io.sealstore.cli;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Refuses the command lines that would succeed without the effect that a script meant. */
final class AmbiguousArguments {
  /** Picocli refuses its delimiter as a value, also after "=". No argument can contain this one. */
  static final String END_OF_OPTIONS = "--\0";

  private AmbiguousArguments() {}

  /** Replaces the first "--", so that any other is text. */
  static String[] markEndOfOptions(String[] arguments) {
    String[] marked = arguments.clone();
    int index = List.of(arguments).indexOf("--");
    if (index >= 0) {
      marked[index] = END_OF_OPTIONS;
    }
    return marked;
  }

  static void rejectAmbiguity(ParseResult result) {
    CommandLine command = result.asCommandLineList().getLast();
    ParseResult arguments = command.getParseResult();
    if ((arguments.isUsageHelpRequested() || arguments.isVersionHelpRequested())
        && !arguments.matchedPositionals().isEmpty()) {
      throw new ParameterException(
          command,
          "--help and --version take no parameters; write -- before a key that starts with -");
    }
    rejectOmittedValue(command, result.originalArgs());
  }

  private static void rejectOmittedValue(CommandLine command, List<String> arguments) {
    CommandSpec spec = command.getCommandSpec();
    for (int index = 0;
        index + 1 < arguments.size() && !arguments.get(index).equals(END_OF_OPTIONS);
        index++) {
      OptionSpec option = spec.optionsMap().get(arguments.get(index));
      String next = arguments.get(index + 1);
      if (option != null
          && option.arity().min() > 0
          && spec.optionsMap().containsKey(next.split("=", 2)[0])) {
        String name = option.longestName();
        throw new ParameterException(
            command,
            "option=%s has no value; if that is %s, write %s=%s".formatted(name, next, name, next));
      }
    }
  }
}
