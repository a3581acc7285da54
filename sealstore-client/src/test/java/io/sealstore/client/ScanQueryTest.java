package io.sealstore.client;

import static io.sealstore.client.internal.ScriptedCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which sort keys a query selects. */
class ScanQueryTest {
  private static final ScanQuery PARTITION = ScanQuery.ofPartition("t", "p");
  private static final List<String> TEXTS = List.of("", "a", "a\0", "ab", "abc", "ac", "b", "c");

  @Test
  void selectsIntersectionOfPrefixAndRangeInEitherOrder() {
    for (String prefix : TEXTS) {
      for (String from : TEXTS) {
        for (String to : TEXTS) {
          List<String> expected =
              TEXTS.stream()
                  .filter(text -> text.startsWith(prefix) && text.compareTo(from) >= 0)
                  .filter(text -> to.isEmpty() || text.compareTo(to) < 0)
                  .toList();
          assertThat(selectTexts(PARTITION.withPrefix(prefix).withRange(from, to)))
              .isEqualTo(expected);
          assertThat(selectTexts(PARTITION.withRange(from, to).withLimit(1).withPrefix(prefix)))
              .isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void replacesEarlierRangeAndEarlierPrefix() {
    assertThat(selectTexts(PARTITION.withRange("a", "b").withRange("b", "")))
        .containsExactly("b", "c");
    assertThat(selectTexts(PARTITION.withPrefix("a").withPrefix("c"))).containsExactly("c");
  }

  @Test
  void rejectsTextWithUnpairedSurrogate() {
    String text = "Ann\uD83D";
    AsyncSealstoreClient client = new ScriptedCluster().client;
    List<Runnable> calls =
        List.of(
            () -> PARTITION.withPrefix(text),
            () -> PARTITION.withRange(text, ""),
            () -> PARTITION.withRange("", text),
            () -> IdempotencyKey.of("name").withFingerprint(text),
            () -> client.deleteIdempotencyKeys(TransactionOptions.DEFAULT, text).isDone());

    for (Runnable call : calls) {
      assertThatIllegalArgumentException()
          .isThrownBy(call::run)
          .withMessageContaining("unpaired surrogate at index=3");
    }
  }

  private static List<String> selectTexts(ScanQuery query) {
    var range = new SortKeyRange(query.getFrom(), query.getTo());
    return TEXTS.stream()
        .filter(text -> range.contains(encodeText(text), 0, text.length()))
        .toList();
  }
}
