package io.sealstore.client.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address and a TCP port, written {@code host:port} or {@code [ipv6]:port}. */
public record Address(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:\\[([^\\[\\]\\s]+)]|([^:\\[\\]/\\s]+)):(\\d{1,5})");
  private static final Pattern HOST =
      Pattern.compile("[\\w.-]+|[\\p{XDigit}.]*:[\\p{XDigit}.]*:[\\p{XDigit}:.]*(%[\\w.-]+)?");
  private static final int MAX_PORT = 65_535;

  /** Rejects a malformed {@code host}, and a {@code port} that is not a TCP port. */
  public Address {
    if (!HOST.matcher(host).matches()) {
      throw new IllegalArgumentException("host=\"" + host + "\" is not a name or an IP address");
    }
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("port=" + port + " is not in 1.." + MAX_PORT);
    }
  }

  /** Parses the format of {@link #toString}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parseAddress(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("address=\"" + text + "\" is not host:port");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new Address(host, Integer.parseInt(matcher.group(3)));
  }

  /** Returns this address without resolving the host name. */
  public InetSocketAddress toSocketAddress() {
    return InetSocketAddress.createUnresolved(host, port);
  }

  /** Returns whether the host resolves to a loopback address. */
  public boolean isLoopback() {
    var resolved = new InetSocketAddress(host, port);
    return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
  }

  @JsonValue
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
