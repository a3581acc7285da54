package io.sealstore.http.server;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A complete request. */
public record Request(QueryStringDecoder uri, HttpHeaders headers, ByteBuffer body) {
  /** Returns all values of the query parameter {@code name}. */
  public List<String> getParameter(String name) {
    return uri.parameters().getOrDefault(name, List.of());
  }

  /** Rejects a query parameter that is not in {@code knownNames}. */
  public void checkParameters(Set<String> knownNames) {
    for (String name : uri.parameters().keySet()) {
      if (!knownNames.contains(name)) {
        throw new IllegalArgumentException(
            "query parameter=" + name + " is not one of " + new TreeSet<>(knownNames));
      }
    }
  }
}
