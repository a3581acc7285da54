package io.sealstore.cli;

import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The {@code --json} option, which selects the form of a command's result. */
final class OutputOption {

  private static final JsonMapper MAPPER =
      JsonMapper.builder().addModule(LongSerializer.createModule()).build();

  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean isJson;

  /** Prints {@code result} as JSON, or else {@code text}. */
  void printResult(Object result, String text) {
    if (isJson) {
      printJson(result);
    } else {
      System.out.println(text);
    }
  }

  static void printJson(Object result) {
    System.out.writeBytes(MAPPER.writeValueAsBytes(result));
    System.out.println();
  }
}
