package io.sealstore.server;

import io.netty.util.NetUtil;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.NodeConfig;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects what a node binds if the cluster file gives only the addresses that it advertises. */
final class ListenAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(ListenAddresses.class);

  /** In the hosts file of Debian and Ubuntu, this stands for the machine's network addresses. */
  private static final InetAddress OWN_NAME_PLACEHOLDER = InetAddress.ofLiteral("127.0.1.1");

  private ListenAddresses() {}

  /** Returns {@code node} with a listen IP address for each address that it advertises. */
  static NodeConfig resolveAddresses(NodeConfig node, boolean usesTls) throws UnknownHostException {
    Address httpAddress = node.httpAddress();
    return new NodeConfig(
        node.id(),
        node.address(),
        node.roles(),
        node.dataDirectory(),
        node.failureDomain(),
        node.shard(),
        httpAddress,
        resolveAddress(node.address(), node.listenAddress(), usesTls),
        httpAddress == null ? null : resolveAddress(httpAddress, node.httpListenAddress(), usesTls),
        node.site(),
        node.probeAddress(),
        node.elastic());
  }

  /**
   * Without TLS, selects the first of {@code results}, which decides whether the node needs
   * --insecure.
   */
  static Address selectAddress(Address advertised, List<InetAddress> results, boolean usesTls) {
    String name = advertised.host();
    if (NetUtil.createByteArrayFromIpAddressString(name) != null) {
      return advertised;
    }
    InetAddress selected =
        results.stream()
            .filter(
                result -> usesTls && !result.isLoopbackAddress() && !result.isLinkLocalAddress())
            .findFirst()
            .orElse(results.getFirst());
    if (usesTls && selected.equals(OWN_NAME_PLACEHOLDER)) {
      return new Address("0.0.0.0", advertised.port());
    }
    if (selected.isLoopbackAddress() && !name.equalsIgnoreCase("localhost")) {
      LOG.warn(
          "address={} resolves to the loopback address={}, which other machines cannot reach. If they must, correct /etc/hosts, or set listen_address and http_listen_address",
          advertised,
          selected.getHostAddress());
    }
    return new Address(selected.getHostAddress(), advertised.port());
  }

  private static Address resolveAddress(
      Address advertised, @Nullable Address configured, boolean usesTls)
      throws UnknownHostException {
    if (configured != null) {
      return new Address(
          InetAddress.getByName(configured.host()).getHostAddress(), configured.port());
    }
    return selectAddress(advertised, List.of(InetAddress.getAllByName(advertised.host())), usesTls);
  }
}
