package io.sealstore.systemtest;

import io.sealstore.client.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback port that forwards its connections to several loopback targets, round-robin. */
final class TcpBalancer implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicInteger connectionCount = new AtomicInteger();

  TcpBalancer(Address... targets) throws IOException {
    Thread.ofVirtual().start(() -> acceptConnections(List.of(targets)));
  }

  Address getAddress() {
    return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(List<Address> targets) {
    try {
      for (int index = 0; ; index++) {
        Socket client = listener.accept();
        Address target = targets.get(index % targets.size());
        Thread.ofVirtual().start(() -> forwardConnection(client, target));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void forwardConnection(Socket client, Address target) {
    connectionCount.incrementAndGet();
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), target.port())) {
      Thread.ofVirtual().start(() -> copyBytes(client, server));
      copyBytes(server, client);
    } catch (IOException _) {
      // The client sees the failure as a closed connection.
    } finally {
      connectionCount.decrementAndGet();
    }
  }

  private static void copyBytes(Socket source, Socket destination) {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      source.getInputStream().transferTo(destination.getOutputStream());
    } catch (IOException _) {
      // Both ends see the failure as a closed connection.
    }
  }
}
