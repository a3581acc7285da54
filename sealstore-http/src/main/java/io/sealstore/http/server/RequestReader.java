package io.sealstore.http.server;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sealstore.transport.security.Identity;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the body of one request, within the listener's limits. */
final class RequestReader {
  private final HttpListener listener;
  private final HttpHeaders headers;
  private final QueryStringDecoder uri;
  private final int maxSizeBytes;
  private byte[] body = {};
  private int sizeBytes;

  /** Refuses a declared size that is too large before any of the body has been read. */
  RequestReader(HttpListener listener, HttpRequest head, QueryStringDecoder uri) {
    this.listener = listener;
    this.headers = head.headers();
    this.uri = uri;
    long declaredBytes = HttpUtil.getContentLength(head, (long) listener.limits.maxBodyBytes());
    checkSize(declaredBytes);
    this.maxSizeBytes = (int) declaredBytes;
  }

  /** Memory is reserved as data arrives, so a declared size alone occupies none. */
  void appendContent(ByteBuf content) {
    int newSizeBytes = sizeBytes + content.readableBytes();
    checkSize(newSizeBytes);
    if (newSizeBytes > body.length) {
      int capacity = Math.max(newSizeBytes, Math.min(2 * newSizeBytes, maxSizeBytes));
      if (!listener.budget.tryReserve(body.length, capacity)) {
        throw listener.budget.createOverloadFailure();
      }
      body = Arrays.copyOf(body, capacity);
    }
    content.readBytes(body, sizeBytes, content.readableBytes());
    sizeBytes = newSizeBytes;
  }

  Request createRequest(@Nullable Identity delegator) {
    return new Request(uri, headers, ByteBuffer.wrap(body, 0, sizeBytes), delegator);
  }

  void releaseBody() {
    listener.budget.releaseBytes(body.length);
  }

  private void checkSize(long bodyBytes) {
    if (bodyBytes > listener.limits.maxBodyBytes()) {
      throw new HttpFailure(
          ErrorCode.BODY_TOO_LARGE,
          "bodyBytes=" + bodyBytes + " exceeds the limit of " + listener.limits.maxBodyBytes());
    }
  }
}
