package io.sealstore.checker.history;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A history in JSON Lines: a header with the format version, then one operation per line. */
public final class HistoryFile {
  private static final String HEADER = "{\"format\":\"sealstore-history\",\"version\":1}";

  private HistoryFile() {}

  public static void writeHistory(Path file, List<Operation> history) throws IOException {
    try (BufferedWriter writer = Files.newBufferedWriter(file)) {
      writer.append(HEADER).append('\n');
      for (Operation operation : history) {
        writer.append(JsonMapper.shared().writeValueAsString(operation)).append('\n');
      }
    }
  }

  public static List<Operation> readHistory(Path file) throws IOException {
    List<Operation> history = new ArrayList<>();
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      if (!HEADER.equals(reader.readLine())) {
        throw new IOException("history=" + file + " does not start with " + HEADER);
      }
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        history.add(JsonMapper.shared().readValue(line, Operation.class));
      }
    } catch (JacksonException e) {
      throw new IOException(
          "history=%s is malformed at line=%d: %s"
              .formatted(file, history.size() + 2, e.getOriginalMessage()),
          e);
    }
    return history;
  }
}
