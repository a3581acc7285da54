package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A plaintext HTTP server on loopback that a test has started. */
record HttpEndpoint(String url) {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** One complete response. */
  record Reply(int status, String body) {
    JsonNode parseJson(int expectedStatus) {
      assertThat(status).as("status of body=%.500s", body).isEqualTo(expectedStatus);
      return JsonMapper.shared().readTree(body);
    }

    JsonNode assertError(int expectedStatus, String expectedError, String expectedOutcome) {
      JsonNode error = parseJson(expectedStatus);
      assertThat(error.get("error").asString()).isEqualTo(expectedError);
      assertThat(error.get("outcome").asString()).isEqualTo(expectedOutcome);
      return error;
    }
  }

  static HttpEndpoint ofNode(ProcessCluster cluster, String nodeId) {
    return new HttpEndpoint("http://" + cluster.getNode(nodeId).httpAddress());
  }

  Reply getPath(String path) throws IOException, InterruptedException {
    return sendRequest(createRequest(path));
  }

  Reply deletePath(String path) throws IOException, InterruptedException {
    return sendRequest(createRequest(path).DELETE());
  }

  /** Sends {@code body} as it is if it is a string, and otherwise as JSON. */
  Reply postJson(String path, Object body) throws IOException, InterruptedException {
    String json = body instanceof String text ? text : JsonMapper.shared().writeValueAsString(body);
    return sendRequest(
        createRequest(path)
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString(json)));
  }

  /** Returns once the head of the response has arrived. */
  Stream<String> streamLines(String path, Map<String, String> headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = createRequest(path);
    headers.forEach(request::header);
    return CLIENT.send(request.build(), BodyHandlers.ofLines()).body();
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(url + path)).timeout(ProcessCluster.TIMEOUT);
  }

  private static Reply sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    var response = CLIENT.send(request.build(), BodyHandlers.ofString());
    return new Reply(response.statusCode(), response.body());
  }
}
