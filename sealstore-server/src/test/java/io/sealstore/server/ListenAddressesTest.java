package io.sealstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.config.Address;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenAddressesTest {
  @ParameterizedTest
  @CsvSource({
    "db1, 192.0.2.1, true, 192.0.2.1",
    "db1, 127.0.1.1 fe80::1 192.0.2.1, true, 192.0.2.1",
    "db1, 127.0.1.1, true, 0.0.0.0",
    "db1, 127.0.1.1, false, 127.0.1.1",
    "db1, 127.0.1.1 192.0.2.1, false, 127.0.1.1",
    "127.0.1.1, 127.0.1.1, true, 127.0.1.1",
    "localhost, 127.0.0.1 ::1, true, 127.0.0.1"
  })
  void selectsAddressThatPeersCanReach(
      String name, String resultsText, boolean usesTls, String expectedHost) {
    List<InetAddress> results =
        Stream.of(resultsText.split(" ", -1)).map(InetAddress::ofLiteral).toList();

    assertThat(ListenAddresses.selectAddress(new Address(name, 7400), results, usesTls))
        .isEqualTo(new Address(expectedHost, 7400));
  }
}
