package io.sealstore.log.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Public, because the codec reads only public records. */
public class EnvelopeTest {
  private static final DiskOwner OWNER = new DiskOwner("cluster", "node");
  private static final Envelope<Version3> ENVELOPE =
      new Envelope<>(Version3.class, 3, OWNER)
          .withEarlierVersion(1, Version1.class, old -> new Version3("" + old.number()))
          .withEarlierVersion(2, Version3.class, old -> old);

  /** The first format. */
  public record Version1(int number) {}

  /** The format of versions 2 and 3. */
  public record Version3(String text) {}

  @Test
  void decodesEveryEarlierVersion() {
    byte[] version1 = new Envelope<>(Version1.class, 1, OWNER).encode(new Version1(7));
    byte[] version2 = new Envelope<>(Version3.class, 2, OWNER).encode(new Version3("8"));

    assertThat(ENVELOPE.decode("file", version1)).contains(new Version3("7"));
    assertThat(ENVELOPE.decode("file", version2)).contains(new Version3("8"));
    assertThat(ENVELOPE.decode("file", ENVELOPE.encode(new Version3("9"))))
        .contains(new Version3("9"));
  }

  @Test
  void refusesLaterVersion() {
    byte[] version4 = new Envelope<>(Version3.class, 4, OWNER).encode(new Version3(""));

    assertThatThrownBy(() -> ENVELOPE.decode("file", version4))
        .isInstanceOf(IncompatibleDiskException.class)
        .hasMessageContaining("formatVersion=4");
  }
}
