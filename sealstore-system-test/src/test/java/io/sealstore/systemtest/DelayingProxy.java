package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A loopback port in front of a gateway. It withholds the first request that contains a text, also
 * beyond the end of its client, and discards every later request.
 */
final class DelayingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Address gateway;
  private final String triggerText;
  private final CompletableFuture<Socket> delayedSocket = new CompletableFuture<>();
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();
  private final CompletableFuture<Boolean> reply = new CompletableFuture<>();

  DelayingProxy(ProcessCluster cluster, String triggerText) throws IOException {
    this.gateway = cluster.getNode("gateway-1").address();
    this.triggerText = triggerText;
    Thread.ofVirtual().start(this::acceptConnections);
  }

  String getAddress() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  void awaitDelayedRequest() throws Exception {
    delayedSocket.get(ProcessCluster.TIMEOUT.toMillis(), MILLISECONDS);
  }

  /** Delivers the delayed commit, and returns whether it takes effect. */
  boolean releaseCommit(String transactionId) throws Exception {
    release.complete(true);
    reply.get(ProcessCluster.TIMEOUT.toMillis(), MILLISECONDS);
    // The gateway has read the commit, so it appends this lookup's cancellation behind it.
    try (var client = SealstoreClient.connect(ClientConfig.ofGateways(gateway.toString()))) {
      return client.resolveOutcome(transactionId).isPresent();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    release.complete(true);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        var server = new Socket(gateway.host(), gateway.port());
        sockets.addAll(List.of(client, server));
        Thread.ofVirtual().start(() -> forwardRequests(client, server));
        Thread.ofVirtual().start(() -> forwardReplies(server, client));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void forwardRequests(Socket client, Socket server) {
    try {
      byte[] buffer = new byte[1 << 16];
      for (int size; (size = client.getInputStream().read(buffer)) > 0; ) {
        if (new String(buffer, 0, size, ISO_8859_1).contains(triggerText)
            && delayedSocket.complete(server)) {
          release.join();
        }
        if (server.equals(delayedSocket.getNow(server))) {
          server.getOutputStream().write(buffer, 0, size);
        }
      }
    } catch (IOException _) {
      // The client has left.
    }
  }

  private void forwardReplies(Socket server, Socket client) {
    try {
      byte[] buffer = new byte[1 << 16];
      for (int size; (size = server.getInputStream().read(buffer)) > 0; ) {
        if (!server.equals(delayedSocket.getNow(null))) {
          client.getOutputStream().write(buffer, 0, size);
        } else if (release.isDone()) {
          reply.complete(true);
        }
      }
    } catch (IOException _) {
      // The client has left.
    }
  }
}
