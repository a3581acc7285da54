package io.sealstore.http.server;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses requests that a browser makes for a page of another origin. A browser can reach loopback,
 * and it presents an installed client certificate, whichever page asks.
 */
final class OriginPolicy {
  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d+$");

  private final String configuredHost;
  private final boolean usesTls;

  /** Nearly all requests have the same header. */
  private @Nullable String lastAcceptedHost;

  OriginPolicy(String configuredHost, boolean usesTls) {
    this.configuredHost = configuredHost;
    this.usesTls = usesTls;
  }

  /** Throws if the request is for a foreign host name or from a foreign page. */
  void checkRequest(String path, boolean isProbe, HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST, "");
    // HAProxy's health check has no Host by default, which every browser sends.
    boolean isHealthCheck = isProbe && host.isEmpty();
    // With TLS, the browser has compared the name with the certificate.
    if (!usesTls && !isHealthCheck && !host.equals(lastAcceptedHost)) {
      checkHost(host);
      lastAcceptedHost = host;
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.equalsIgnoreCase((usesTls ? "https://" : "http://") + host)) {
      throw new HttpFailure(
          ErrorCode.FOREIGN_ORIGIN, "Origin=" + origin + " does not match Host=" + host);
    }
    // Images and scripts are fetched without Origin. A link to the status page is harmless.
    String site = headers.get("sec-fetch-site", "none");
    if (!site.equals("none") && !site.equals("same-origin") && !path.equals("/")) {
      throw new HttpFailure(
          ErrorCode.FOREIGN_ORIGIN, "Sec-Fetch-Site=" + site + " is not same-origin");
    }
  }

  /** The owner of any other name can point it at this listener (DNS rebinding). */
  private void checkHost(String host) {
    String name = PORT_SUFFIX.matcher(host).replaceFirst("");
    if (!name.equalsIgnoreCase(configuredHost)
        && !name.equalsIgnoreCase("localhost")
        && !NetUtil.isValidIpV4Address(name)
        && !NetUtil.isValidIpV6Address(name)) {
      throw new HttpFailure(
          ErrorCode.FOREIGN_ORIGIN,
          "Host=" + host + " is not an IP address, localhost or " + configuredHost);
    }
  }
}
