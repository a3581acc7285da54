package io.sealstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostResolverTest {
  private static final long NO_TIMEOUT_MILLIS = 3_600_000;
  private static final InetAddress FIRST =
      NetUtil.createInetAddressFromIpAddressString("127.0.0.2");
  private static final InetAddress SECOND =
      NetUtil.createInetAddressFromIpAddressString("127.0.0.3");

  private final Map<String, InetAddress> addressesByName =
      new ConcurrentHashMap<>(Map.of("db1", FIRST));
  private final Set<String> blockedNames = ConcurrentHashMap.newKeySet();
  private final List<String> queriedNames = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
  private HostResolver resolver = new HostResolver(this::lookUpAddresses, NO_TIMEOUT_MILLIS);

  @AfterEach
  void unblockLookups() {
    unblocked.complete(true);
  }

  @Test
  void followsChangedAddress() throws Exception {
    assertThat(resolveName("db1").get()).containsExactly(FIRST);
    addressesByName.put("db1", SECOND);

    assertThat(resolveName("db1").get()).containsExactly(SECOND);
  }

  @Test
  void usesLastAddressIfLookupFails() throws Exception {
    resolveName("db1").get();
    addressesByName.clear();

    assertThat(resolveName("db1").get()).containsExactly(FIRST);
    assertThat(resolveName("db2").get()).isEmpty();
  }

  @Test
  void usesLastAddressWhileLookupBlocks() throws Exception {
    resolver = new HostResolver(this::lookUpAddresses, /* refreshTimeoutMillis= */ 1);
    resolveName("db1").get();
    blockedNames.add("db1");

    assertThat(resolveName("db1").get()).containsExactly(FIRST);
  }

  @Test
  void resolvesNameWhileLookupsOfOthersBlock() throws Exception {
    for (int index = 0; index < 20; index++) {
      blockedNames.add("blocked-" + index);
      assertThat(resolveName("blocked-" + index)).isNotDone();
    }

    assertThat(resolveName("db1").get()).containsExactly(FIRST);
  }

  @Test
  void sharesRunningLookup() throws Exception {
    blockedNames.add("db1");
    var firstResult = resolveName("db1");
    var secondResult = resolveName("db1");
    unblockLookups();

    assertThat(firstResult.get()).containsExactly(FIRST).isEqualTo(secondResult.get());
    assertThat(queriedNames).containsExactly("db1");
  }

  private CompletableFuture<List<InetAddress>> resolveName(String name) {
    var result = new CompletableFuture<List<InetAddress>>();
    resolver.resolveName(name, result::complete);
    return result;
  }

  private InetAddress[] lookUpAddresses(String name) throws UnknownHostException {
    queriedNames.add(name);
    if (blockedNames.contains(name)) {
      unblocked.join();
    }
    InetAddress address = addressesByName.get(name);
    if (address == null) {
      throw new UnknownHostException(name);
    }
    return new InetAddress[] {address};
  }
}
