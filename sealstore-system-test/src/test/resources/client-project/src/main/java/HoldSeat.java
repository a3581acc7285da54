import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Writes one record to the cluster whose file is the argument. */
public final class HoldSeat {
  public static void main(String[] arguments) {
    try (var client = SealstoreClient.connect(ClientConfig.load(Path.of(arguments[0])))) {
      client.runTransaction(transaction -> {
        transaction.put(Key.of("seat", "A1"), "held".getBytes(StandardCharsets.UTF_8));
        return true;
      });
    }
  }
}
