package io.sealstore.tools.chaos;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;

/**
 * A TCP proxy for each ordered pair of endpoints. Faults need no privileges, and the nodes cannot
 * tell them from those of a network: a blocked direction holds its bytes and delivers them later,
 * as TCP does after packet loss.
 */
public final class ProxyNetwork implements AutoCloseable {
  /** The endpoint of all clients. No node can have this id. */
  static final String CLIENTS = "(clients)";

  public static final Duration INFINITE_DELAY = Duration.ofDays(1);

  private static final int BUFFER_BYTES = 32 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /**
   * Affects the bytes from each sender to each receiver that {@code selector} accepts.
   *
   * @param delay the time for which each chunk is held while the rule exists
   */
  public record Rule(BiPredicate<String, String> selector, Duration delay) {}

  private record Link(String sourceId, String targetId) {}

  private final ClusterConfig cluster;
  private final Duration latency;
  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final Set<ServerSocket> listeners = ConcurrentHashMap.newKeySet();
  private final Map<Socket, Link> acceptedSockets = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  public ProxyNetwork(ClusterConfig cluster) {
    this(cluster, Duration.ZERO);
  }

  /** Unlike the delay of a rule, the {@code latency} of each direction leaves the bandwidth. */
  public ProxyNetwork(ClusterConfig cluster, Duration latency) {
    this.latency = latency;
    this.cluster = cluster;
  }

  /** Returns the selector of all bytes from or to {@code nodeId}. */
  static BiPredicate<String, String> selectLinks(String nodeId) {
    return (senderId, receiverId) -> senderId.equals(nodeId) || receiverId.equals(nodeId);
  }

  /** Returns the configuration through which {@code sourceId} reaches every other node by proxy. */
  public ClusterConfig createProxiedConfig(String sourceId) throws IOException {
    List<NodeConfig> nodes = new ArrayList<>();
    for (NodeConfig node : cluster.nodes()) {
      nodes.add(node.id().equals(sourceId) ? node : node.withAddress(startProxy(sourceId, node)));
    }
    return cluster.withNodes(nodes);
  }

  public void addRule(Rule rule) {
    rules.add(rule);
  }

  public void removeRule(Rule rule) {
    rules.remove(rule);
  }

  /** Closes every connection from or to {@code nodeId}, with the bytes that are in transit. */
  void resetConnections(String nodeId) {
    acceptedSockets.forEach((socket, link) -> {
      if (link.sourceId().equals(nodeId) || link.targetId().equals(nodeId)) {
        closeSocket(socket);
      }
    });
  }

  @Override
  public void close() {
    listeners.forEach(ProxyNetwork::closeSocket);
    // An interrupt closes the socket on which a virtual thread is blocked.
    threads.shutdownNow();
  }

  private Address startProxy(String sourceId, NodeConfig target) throws IOException {
    var listener = new ServerSocket(0, 0, InetAddress.getByName(target.address().host()));
    listeners.add(listener);
    var link = new Link(sourceId, target.id());
    var _ =
        threads.submit(() -> {
          while (true) {
            Socket socket = listener.accept();
            threads.execute(() -> serveConnection(socket, link, target.address()));
          }
        });
    return new Address(target.address().host(), listener.getLocalPort());
  }

  private void serveConnection(Socket source, Link link, Address address) {
    acceptedSockets.put(source, link);
    try (source;
        var target = new Socket(address.host(), address.port())) {
      source.setTcpNoDelay(true);
      target.setTcpNoDelay(true);
      threads.execute(() -> forwardBytes(target, source, link.targetId(), link.sourceId()));
      forwardBytes(source, target, link.sourceId(), link.targetId());
    } catch (IOException _) {
      // The target is down, which the source learns from the closed connection.
    } finally {
      acceptedSockets.remove(source);
    }
  }

  /** The end of the stream is held like data, so a crash behind a partition is not visible. */
  private void forwardBytes(Socket input, Socket output, String senderId, String receiverId) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (OutputStream stream =
        latency.isZero() ? output.getOutputStream() : new DelayedOutput(output, latency, threads)) {
      while (true) {
        int size = readChunk(input, buffer);
        waitForRules(senderId, receiverId);
        if (size < 0) {
          return;
        }
        stream.write(buffer, 0, size);
      }
    } catch (IOException | InterruptedException _) {
      // Closing the output also ends the other direction.
    }
  }

  private void waitForRules(String senderId, String receiverId) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (isHeld(senderId, receiverId, Duration.ofNanos(System.nanoTime() - startNanos))) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private boolean isHeld(String senderId, String receiverId, Duration age) {
    for (Rule rule : rules) {
      if (rule.delay().compareTo(age) > 0 && rule.selector().test(senderId, receiverId)) {
        return true;
      }
    }
    return false;
  }

  private static int readChunk(Socket input, byte[] buffer) {
    try {
      return input.getInputStream().read(buffer);
    } catch (IOException _) {
      return -1;
    }
  }

  private static void closeSocket(Closeable socket) {
    try {
      socket.close();
    } catch (IOException _) {
      // The socket is unusable either way.
    }
  }
}
