package io.sealstore.http.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sealstore.transport.security.Identity;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A complete request.
 *
 * @param uri decodes each byte, escaped or not, as one character
 * @param delegator the client, or null in a cluster without TLS
 */
public record Request(
    QueryStringDecoder uri, HttpHeaders headers, ByteBuffer body, @Nullable Identity delegator) {
  /** Returns all values of the query parameter {@code name}, which must be UTF-8. */
  public List<String> getParameter(String name) {
    return uri.parameters().getOrDefault(name, List.of()).stream()
        .map(value -> decodeText(name, value))
        .toList();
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

  private static String decodeText(String name, String bytes) {
    try {
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("query parameter=" + name + " is not valid UTF-8", e);
    }
  }
}
