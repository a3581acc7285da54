package io.sealstore.tools.warmup;

import io.sealstore.tools.security.CertificateAuthority;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The identities of a {@link PrivateCluster}. Their keys never leave this process. */
final class PrivateCredentials {
  private final @Nullable CertificateAuthority authority;
  private final Map<Identity, Credentials> credentialsByIdentity = new HashMap<>();

  PrivateCredentials(boolean usesTls) {
    this.authority = usesTls ? CertificateAuthority.createAuthority() : null;
  }

  /** Returns null without TLS. */
  @Nullable Credentials getCredentials(String name, Access access) {
    return authority == null
        ? null
        : credentialsByIdentity.computeIfAbsent(
            new Identity(name, access),
            identity ->
                Credentials.parseCredentials(
                    authority.formatCertificate(),
                    authority.issueCertificateAndKey(identity, List.of())));
  }
}
