package io.sealstore.http.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import org.junit.jupiter.api.Test;

class RequestDecoderTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void leavesPipelinedRequestsUndecodedAndStopsReading() {
    var decoder = new RequestDecoder(() -> channel.inboundMessages().isEmpty());
    channel.pipeline().addLast(decoder);

    channel.writeInbound(
        Unpooled.copiedBuffer("GET /1 HTTP/1.1\r\n\r\nGET /2 HTTP/1.1\r\n\r\n", UTF_8));

    assertOnlyRequest("/1");
    assertThat(channel.config().isAutoRead()).isFalse();
    channel.releaseInbound();
    decoder.resumeDecoding();
    channel.runPendingTasks();
    assertOnlyRequest("/2");
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  private void assertOnlyRequest(String expectedUri) {
    assertThat(channel.inboundMessages())
        .filteredOn(HttpRequest.class::isInstance)
        .map(request -> ((HttpRequest) request).uri())
        .containsExactly(expectedUri);
  }
}
