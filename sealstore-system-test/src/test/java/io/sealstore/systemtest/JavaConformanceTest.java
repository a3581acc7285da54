package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.VersionedRecord;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The driver of {@link ClientConformance} for the Java client. */
@ExtendWith(SharedCluster.class)
class JavaConformanceTest {
  private static final String TABLE = "conformance";
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(ProcessCluster.TIMEOUT);

  private final Instant deadline = Instant.now().plus(Duration.ofHours(1));
  @AutoClose private final SealstoreClient client;
  private String partition = "";

  JavaConformanceTest(ProcessCluster cluster) {
    client = cluster.connectClient();
  }

  @Test
  void passesConformanceCases() throws Exception {
    ClientConformance.checkDriver((newPartition, transactions) -> {
      partition = newPartition;
      return transactions.stream().map(this::runCase).toList();
    });
  }

  private String runCase(String line) {
    try {
      return runTransaction(line);
    } catch (NotAppliedException e) {
      return e.getReason().name().toLowerCase(Locale.ROOT);
    } catch (OutcomeUnknownException _) {
      return "unknown";
    } catch (UnsupportedOperationException _) {
      return "thrown";
    }
  }

  private IdempotencyKey createIdempotencyKey(String[] words) {
    IdempotencyKey key = IdempotencyKey.of(partition + words[1]).withFingerprint(words[2]);
    if (words.length == 3) {
      return key.withDeadline(deadline);
    }
    return words[3].equals("later") ? key.withDeadline(deadline.plusSeconds(60)) : key;
  }

  private String runTransaction(String line) {
    List<String[]> operations =
        Stream.of(line.split("; ")).map(operation -> operation.split(" ")).toList();
    String[] first = operations.getFirst();
    TransactionOptions options =
        first[0].equals("key") ? OPTIONS.withIdempotencyKey(createIdempotencyKey(first)) : OPTIONS;
    var attemptCount = new AtomicInteger();
    TransactionResult<List<String>> result =
        client.runTransaction(
            options,
            transaction -> {
              boolean isFirstAttempt = attemptCount.incrementAndGet() == 1;
              List<String> reads = new ArrayList<>();
              operations.forEach(words -> runOperation(transaction, isFirstAttempt, words, reads));
              reads.add("ok");
              return reads;
            });
    return result.isDuplicate()
        ? "duplicate " + encodeToken(result.storedResult().orElseThrow())
        : String.join(" ", result.value());
  }

  private void runOperation(
      Transaction transaction, boolean isFirstAttempt, String[] words, List<String> reads) {
    switch (words[0]) {
      case "get" ->
          transaction
              .getAll(Stream.of(words).skip(1).map(this::createKey).toList())
              .forEach(value -> reads.add(value.map(JavaConformanceTest::encodeToken).orElse("-")));
      case "scan" -> {
        ScanQuery query = ScanQuery.ofPartition(TABLE, partition).withPrefix(decodeToken(words[1]));
        for (VersionedRecord record :
            transaction.scan(query.withLimit(Integer.parseInt(words[2]))).records()) {
          reads.add(
              encodeToken(record.key().getSortKeyBytes()) + "=" + encodeToken(record.value()));
        }
      }
      case "counter" ->
          reads.add(
              client
                  .runReadOnly(OPTIONS, view -> view.getCounter(createKey(words[1])))
                  .value()
                  .toString());
      case "put" -> {
        if (words.length > 3) {
          Duration timeToLive = Duration.ofMillis(Long.parseLong(words[3]));
          transaction.put(createKey(words[1]), decodeToken(words[2]), timeToLive);
        } else {
          transaction.put(createKey(words[1]), decodeToken(words[2]));
        }
      }
      case "delete" -> transaction.delete(createKey(words[1]));
      case "add" ->
          transaction.addToCounter(
              createKey(words[1]),
              Long.parseLong(words[2]),
              Long.parseLong(words[3]),
              Long.parseLong(words[4]));
      case "result" -> transaction.setStoredResult(decodeToken(words[1]));
      case "interfere" -> {
        if (isFirstAttempt) {
          var _ = runCase("put " + words[1] + " " + words[2]);
        }
      }
      case "call" -> {
        if (isFirstAttempt) {
          var _ =
              runTransaction(String.join(" ", words).substring("call ".length()).replace(',', ';'));
        }
      }
      case "sleep" -> sleepFor(Long.parseLong(words[1]));
      case "throw" -> throw new UnsupportedOperationException("the caller's exception");
      default -> assertThat(words[0]).isEqualTo("key");
    }
  }

  private Key createKey(String token) {
    return Key.of(TABLE, partition).withSortKey(decodeToken(token));
  }

  private static void sleepFor(long durationMillis) {
    try {
      Thread.sleep(durationMillis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] decodeToken(String token) {
    return token.equals("~")
        ? new byte[0]
        : URLDecoder.decode(token, ISO_8859_1).getBytes(ISO_8859_1);
  }

  private static String encodeToken(byte[] value) {
    return value.length == 0 ? "~" : URLEncoder.encode(new String(value, ISO_8859_1), ISO_8859_1);
  }
}
