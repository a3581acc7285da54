package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Resolves host names without blocking the caller. Each name has at most one running lookup, on a
 * thread of its own, so one name delays no other. If a lookup fails or is slow, the last addresses
 * of the name are used. That is safe, because the handshake identifies the peer.
 */
final class HostResolver {
  static final HostResolver SYSTEM =
      new HostResolver(InetAddress::getAllByName, /* refreshTimeoutMillis= */ 50);

  /** A blocking lookup. */
  interface NameService {
    InetAddress[] lookUpAddresses(String name) throws UnknownHostException;
  }

  private final NameService nameService;
  private final long refreshTimeoutMillis;
  private final Executor threads =
      Executors.newCachedThreadPool(
          new DefaultThreadFactory("sealstore-resolver", /* daemon= */ true));
  private final Map<String, List<InetAddress>> lastAddressesByName = new HashMap<>();
  private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByName = new HashMap<>();

  HostResolver(NameService nameService, long refreshTimeoutMillis) {
    this.nameService = nameService;
    this.refreshTimeoutMillis = refreshTimeoutMillis;
  }

  static boolean hasHostName(InetSocketAddress address) {
    return address.isUnresolved()
        && NetUtil.createByteArrayFromIpAddressString(address.getHostString()) == null;
  }

  /** Calls {@code onResult} on any thread, with no address if {@code name} has never resolved. */
  void resolveName(String name, Consumer<List<InetAddress>> onResult) {
    var unused = findOrStartLookup(name).thenAccept(onResult);
  }

  private synchronized CompletableFuture<List<InetAddress>> findOrStartLookup(String name) {
    return lookupsByName.computeIfAbsent(name, this::startLookup);
  }

  private CompletableFuture<List<InetAddress>> startLookup(String name) {
    var lookup = CompletableFuture.supplyAsync(() -> runLookup(name), threads);
    List<InetAddress> lastAddresses = lastAddressesByName.get(name);
    return lastAddresses == null
        ? lookup
        : lookup.completeOnTimeout(lastAddresses, refreshTimeoutMillis, MILLISECONDS);
  }

  private List<InetAddress> runLookup(String name) {
    try {
      return finishLookup(name, List.of(nameService.lookUpAddresses(name)));
    } catch (UnknownHostException | SecurityException e) {
      return finishLookup(name, List.of());
    }
  }

  private synchronized List<InetAddress> finishLookup(String name, List<InetAddress> addresses) {
    var unused = lookupsByName.remove(name);
    if (!addresses.isEmpty()) {
      lastAddressesByName.put(name, addresses);
    }
    return lastAddressesByName.getOrDefault(name, List.of());
  }
}
