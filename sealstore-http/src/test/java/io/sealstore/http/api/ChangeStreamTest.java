package io.sealstore.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ChangePage;
import io.sealstore.http.server.Request;
import io.sealstore.http.server.Response;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream with a client whose log the test replaces. */
class ChangeStreamTest {
  private static final Position POSITION = new Position(4095);

  private long logId = 1;
  private final AsyncSealstoreClient client =
      (AsyncSealstoreClient)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {AsyncSealstoreClient.class},
              (_, method, _) ->
                  switch (method.getName()) {
                    case "getLogId" -> logId;
                    case "fetchLatestPosition" -> completedFuture(POSITION);
                    default ->
                        completedFuture(new ChangePage(List.of(), POSITION, POSITION, logId));
                  });

  @ParameterizedTest
  @CsvSource({"/v1/changes, 0", "/v1/changes, 2", "/v1/changes?after=0, 0"})
  void failsInClusterThatWasCreatedAnew(String uri, int formerPageCount) {
    var request =
        new Request(
            new QueryStringDecoder(uri),
            new DefaultHttpHeaders(),
            ByteBuffer.allocate(0),
            /* delegator= */ null);
    var stream = new ChangeStream(client, new ChangePages(), Runnable::run, request);
    Response part = stream.startStream().toCompletableFuture().join();
    for (int index = 0; index < formerPageCount; index++) {
      part = readNextPart(part);
    }
    logId = 2;
    part = readNextPart(part);

    assertThat(new String(part.body(), UTF_8)).contains("event: failure", "position_trimmed");
    assertThat(part.nextPart()).isNull();
  }

  private static Response readNextPart(Response part) {
    return requireNonNull(part.nextPart()).get().toCompletableFuture().join();
  }
}
