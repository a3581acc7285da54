package io.sealstore.tools.bulk;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesReaderTest {
  private static final String VALID_LINE = "{'table':'t','partitionKey':'p','value':'é'}";

  @Test
  void acceptsByteOrderMarkBlankLinesAndWindowsLineEnds() {
    try (var reader = createReader("\uFEFF" + VALID_LINE + "\r\n \r\n" + VALID_LINE)) {
      for (int index = 0; index < 2; index++) {
        BulkRecord record = Objects.requireNonNull(reader.readRecord());
        assertThat(record.key()).isEqualTo(Key.of("t", "p"));
        assertThat(record.value()).isEqualTo("é".getBytes(UTF_8));
      }
      assertThat(reader.readRecord()).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'table':'t','partitionKey':'p'}                               | field=value is missing
          {'table':'t','partitionKey':7,'value':''}                      | must be a string
          {'table':'t','partitionKey':'p','value':{'a':1}}               | must be a string
          {'table':'t','partitionKey':'p','value':'\\ud800'}             | surrogate
          {'table':'t','partitionKey':'p','valueBase64':'*'}             | field=valueBase64
          {'table':'t','partitionKey':'p','value':'','valueBase64':''}   | repeats
          {'table':'t','partitionKey':'p','value':'','counter':1}        | exclude each other
          {'table':'t','partitionKey':'p','counter':'1.5'}               | a 64-bit integer
          {'table':'t','partitionKey':'p','counter':9223372036854775808} | out of range
          {'table':'t','partitionKey':'p','sortkey':'s','value':''}      | is unknown
          {'table':'$t','partitionKey':'p','value':''}                   | reserved
          {'table':'t','partitionKey':'p','value':'                      | end-of-input
          [1]                                                            | one JSON object per line
          nonsense                                                       | nonsense
          """)
  void namesTheLineAndTheCause(String line, String expectedCause) {
    try (var reader = createReader(VALID_LINE + "\n\n" + line)) {
      assertThat(reader.readRecord()).isNotNull();

      assertThatThrownBy(reader::readRecord)
          .hasMessageStartingWith("line=3: ")
          .hasMessageContaining(expectedCause);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void refusesUnpairedSurrogateInUtf16(boolean isBigEndian, boolean hasByteOrderMark) {
    String lines = VALID_LINE + "\n{'table':'t','partitionKey':'name\ud83d0','value':''}";
    String text = (hasByteOrderMark ? "\uFEFF" : "") + lines.replace('\'', '"');
    ByteBuffer bytes = ByteBuffer.allocate(2 * text.length());
    bytes.order(isBigEndian ? BIG_ENDIAN : LITTLE_ENDIAN).asCharBuffer().put(text);

    try (var reader = new JsonLinesReader(new ByteArrayInputStream(bytes.array()))) {
      assertThat(Objects.requireNonNull(reader.readRecord()).value())
          .isEqualTo("é".getBytes(UTF_8));
      assertThatThrownBy(reader::readRecord)
          .hasMessageStartingWith("line=2: ")
          .hasMessageContaining("surrogate");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-32BE", "UTF-32LE", "X-UTF-32LE-BOM"})
  void readsSurrogatePairsInOtherEncodings(Charset charset) {
    String value = "\ud83d\ude00".repeat(10_000);
    String line = "{'table':'t','partitionKey':'p','value':'" + value + "'}";
    byte[] bytes = line.replace('\'', '"').getBytes(charset);

    try (var reader = new JsonLinesReader(new ByteArrayInputStream(bytes))) {
      assertThat(Objects.requireNonNull(reader.readRecord()).value())
          .isEqualTo(value.getBytes(UTF_8));
      assertThat(reader.readRecord()).isNull();
    }
  }

  private static JsonLinesReader createReader(String text) {
    return new JsonLinesReader(new ByteArrayInputStream(text.replace('\'', '"').getBytes(UTF_8)));
  }
}
