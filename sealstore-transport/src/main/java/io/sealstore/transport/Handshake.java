package io.sealstore.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.sealstore.protocol.codec.UnsupportedVersionException;
import io.sealstore.protocol.codec.VersionRange;
import java.io.EOFException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends this end's preamble, verifies the other end's, and then leaves the pipeline. Frames follow
 * in the highest version that both ends support.
 */
final class Handshake extends ByteToMessageDecoder {
  static final long TIMEOUT_SECONDS = 5;

  /** "SEAL" in ASCII. */
  private static final int MAGIC = 0x5345414C;

  /** No TLS record starts with it. */
  static final byte FIRST_BYTE = MAGIC >> 24;

  private static final int HEADER_BYTES = 3 * Integer.BYTES + 2 * Short.BYTES;

  /** Bounds what a connection holds before it is verified, and the id that it then retains. */
  private static final int MAX_ID_BYTES = 1024;

  private final String clusterId;
  private final String localNodeId;
  private final SocketPeer peer;
  private @Nullable Future<?> timeout;

  Handshake(String clusterId, String localNodeId, SocketPeer peer) {
    this.clusterId = clusterId;
    this.localNodeId = localNodeId;
    this.peer = peer;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    byte[] clusterIdBytes = clusterId.getBytes(UTF_8);
    byte[] nodeIdBytes = localNodeId.getBytes(UTF_8);
    VersionRange versions = peer.host.getEnvironment().getVersions();
    var unused =
        context.writeAndFlush(
            context
                .alloc()
                .directBuffer()
                .writeInt(MAGIC)
                .writeIntLE(versions.highest())
                .writeIntLE(versions.lowest())
                .writeShortLE(clusterIdBytes.length)
                .writeShortLE(nodeIdBytes.length)
                .writeBytes(clusterIdBytes)
                .writeBytes(nodeIdBytes),
            context.voidPromise());
    timeout =
        context
            .executor()
            .schedule(() -> reportTimeout(context), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    try {
      if (readPreamble(input)) {
        context.pipeline().remove(this);
      }
    } catch (HandshakeException | UnsupportedVersionException e) {
      input.skipBytes(input.readableBytes());
      context.fireExceptionCaught(e);
    }
  }

  /** In TLS 1.3, a client's handshake succeeds before the server has checked its certificate. */
  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (timeout != null && peer.host.getCredentials() != null) {
      context.fireExceptionCaught(
          new EOFException(
              "connection closed after the TLS handshake; the other end may not accept this certificate, and logs why"));
    }
    super.channelInactive(context);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  /** Returns false, and consumes nothing, if the preamble is incomplete. */
  private boolean readPreamble(ByteBuf input) throws HandshakeException {
    if (input.readableBytes() < HEADER_BYTES) {
      return false;
    }
    input.markReaderIndex();
    int magic = input.readInt();
    if (magic != MAGIC) {
      throw new HandshakeException(
          String.format(Locale.ROOT, "magic=0x%08x is not Sealstore's", magic));
    }
    int highest = input.readIntLE();
    // An earlier preamble has no lowest version, and its ids fill the rest of the header.
    int lowest = highest < VersionRange.FIRST_VERSION ? highest : input.readIntLE();
    int version =
        peer.host
            .getEnvironment()
            .getVersions()
            .negotiateVersion(new VersionRange(lowest, highest));
    int clusterIdBytes = input.readUnsignedShortLE();
    int nodeIdBytes = input.readUnsignedShortLE();
    if (clusterIdBytes + nodeIdBytes > MAX_ID_BYTES) {
      throw new HandshakeException(
          "idBytes=" + (clusterIdBytes + nodeIdBytes) + " exceeds the limit of " + MAX_ID_BYTES);
    }
    if (input.readableBytes() < clusterIdBytes + nodeIdBytes) {
      input.resetReaderIndex();
      return false;
    }
    String remoteClusterId = input.readString(clusterIdBytes, UTF_8);
    String remoteNodeId = input.readString(nodeIdBytes, UTF_8);
    peer.setClusterKnown(peer.host.acceptPreamble(remoteClusterId, remoteNodeId));
    peer.acceptIdentity(remoteNodeId);
    peer.setClientConnection(
        remoteNodeId.equals(NetworkHost.CLIENT_NODE_ID)
            || localNodeId.equals(NetworkHost.CLIENT_NODE_ID));
    peer.finishHandshakes(version);
    return true;
  }

  static void checkField(String name, Object actual, Object expected) throws HandshakeException {
    if (!actual.equals(expected)) {
      throw new HandshakeException(
          String.format("the other end has %s=%.100s, expected %s", name, actual, expected));
    }
  }

  private static void reportTimeout(ChannelHandlerContext context) {
    context.fireExceptionCaught(
        new SocketTimeoutException("no handshake within timeoutSeconds=" + TIMEOUT_SECONDS));
  }
}
