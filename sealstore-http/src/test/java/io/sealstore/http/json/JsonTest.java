package io.sealstore.http.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
  record Body(byte[] bytes, Long number, Key key, List<Body> children, String text, Boolean flag) {}

  @Property(tries = 300, seed = "1")
  void preservesAnyBytesAndIntegers(
      @ForAll byte[] bytes, @ForAll String text, @ForAll long number) {
    Key key = Key.of("t", text.getBytes(UTF_8), bytes);

    byte[] json = Json.encodeValue(new Body(bytes, number, key, null, null, null));
    Body parsed = Json.parseBody(ByteBuffer.wrap(json), Body.class);

    assertThat(new String(json, UTF_8)).doesNotContain("\n").contains("\"" + number + "\"");
    assertThat(parsed.bytes()).isEqualTo(bytes);
    assertThat(parsed.number()).isEqualTo(number);
    assertThat(parsed.key()).isEqualTo(key);
  }

  @Test
  void refusesUnpairedSurrogateInUtf16() {
    String text = "{\"bytes\":\"name\ud83d0\"}";
    ByteBuffer body = ByteBuffer.allocate(2 * text.length());
    body.asCharBuffer().put(text);

    assertThatThrownBy(() -> Json.parseBody(body, Body.class)).hasMessageContaining("surrogate");
  }

  @Test
  void preservesEachByteAtEachIndex() {
    for (int value = Byte.MIN_VALUE; value <= Byte.MAX_VALUE; value++) {
      for (int index = 0; index < 11; index++) {
        byte[] bytes = "plain ASCII".getBytes(UTF_8);
        bytes[index] = (byte) value;

        assertThat(Json.parseBody(ByteBuffer.wrap(Json.encodeValue(bytes)), byte[].class))
            .isEqualTo(bytes);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "c3a9, '\"é\"'",
    "0a22, '\"\\n\\\"\"'",
    "00, '{\"base64\":\"AA==\"}'",
    "eda080, '{\"base64\":\"7aCA\"}'"
  })
  void writesOnlyTextAsString(String hex, String expectedJson) {
    byte[] json = Json.encodeValue(HexFormat.of().parseHex(hex));

    assertThat(new String(json, UTF_8)).isEqualTo(expectedJson);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"byte": ""}                          | body.byte: unknown field
          {"text": "a", "text": "b"}            | Duplicate
          {} {}                                 | Trailing token
          null                                  | not an object
          []                                    | body: expected an object
          {"text": 1}                           | body.text: expected a string
          {"flag": "true"}                      | body.flag: expected true or false
          {"children": 1}                       | body.children: expected an array
          {"children": [null]}                  | body.children[0]: null is not allowed
          {"bytes": 1}                          | body.bytes: expected a string or
          {"bytes": "\\ud800"}                  | surrogate
          {"bytes": {"base64": "****"}}         | body.bytes: Illegal base64
          {"number": 9007199254740992}          | send it as a string
          {"number": 1.5}                       | not a 64-bit integer
          {"number": "9223372036854775808"}     | not a 64-bit integer
          {"key": {"table": "t"}}               | body.key.partitionKey: the field is required
          {"key": {"table": null}}              | body.key.table: null is not allowed
          {"key": {"table": "", "partitionKey": ""}} | body.key: table=""
          """)
  void rejectsInvalidBody(String json, String expectedMessage) {
    assertRejected(json, expectedMessage);
  }

  @Test
  void boundsDepthAndObjectCount() {
    assertRejected("{\"children\":[".repeat(100_000), "nesting depth");
    assertRejected("{\"children\":[" + "{},".repeat(1_000_000), "Token count");
  }

  private static void assertRejected(String json, String expectedMessage) {
    assertThatThrownBy(() -> Json.parseBody(ByteBuffer.wrap(json.getBytes(UTF_8)), Body.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }
}
