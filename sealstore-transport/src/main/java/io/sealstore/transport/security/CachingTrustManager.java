package io.sealstore.transport.security;

import io.sealstore.protocol.runtime.Timing;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * The JDK's certificate validation, whose successes are reused for a second. Thousands of clients
 * share a certificate, and each handshake still proves possession of its key. See
 * journal/decisions/tls.md.
 */
final class CachingTrustManager extends X509ExtendedTrustManager {
  private static final int MAX_CACHED_COUNT = 1024;

  private record Usage(ByteBuffer certificate, boolean isClient) {}

  private final X509TrustManager delegate;
  private final Map<Usage, Long> validationNanosByUsage = new ConcurrentHashMap<>();

  CachingTrustManager(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    delegate = (X509TrustManager) factory.getTrustManagers()[0];
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    validateChain(chain, authType, /* isClient= */ true);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    validateChain(chain, authType, /* isClient= */ false);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }

  private void validateChain(X509Certificate[] chain, String authType, boolean isClient)
      throws CertificateException {
    var usage = new Usage(ByteBuffer.wrap(chain[0].getEncoded()), isClient);
    Long validationNanos = validationNanosByUsage.get(usage);
    if (validationNanos != null
        && System.nanoTime() - validationNanos < Timing.REFRESH_INTERVAL_NANOS) {
      return;
    }
    if (isClient) {
      delegate.checkClientTrusted(chain, authType);
    } else {
      delegate.checkServerTrusted(chain, authType);
    }
    if (validationNanosByUsage.size() >= MAX_CACHED_COUNT) {
      validationNanosByUsage.clear();
    }
    validationNanosByUsage.put(usage, System.nanoTime());
  }
}
