package io.sealstore.transport.security;

import io.netty.handler.ssl.SslContext;
import io.sealstore.protocol.runtime.Timing;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One identity's key and certificate, and the certificate authorities that it trusts. Files that
 * have changed are reloaded, so a rotation needs no restart. Thread-safe.
 */
public final class Credentials {
  public static final String AUTHORITIES_FILE_NAME = "ca.crt";
  public static final String IDENTITY_FILE_SUFFIX = ".pem";

  private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);

  /** The file of the authorities and that of the identity, or none for credentials in memory. */
  private final List<Path> files;

  private List<Long> modificationTimes;
  private long lastCheckNanos = System.nanoTime();
  private volatile TlsContexts contexts;
  private CompletableFuture<?> reload = CompletableFuture.completedFuture(true);

  /**
   * Reads {@code ca.crt} and {@code identityName.pem} in {@code directory}.
   *
   * @throws IllegalArgumentException if a file is missing, invalid or expired
   */
  public Credentials(Path directory, String identityName) {
    files =
        List.of(
            directory.resolve(AUTHORITIES_FILE_NAME),
            directory.resolve(identityName + IDENTITY_FILE_SUFFIX));
    modificationTimes = readModificationTimes();
    contexts = loadContexts();
  }

  private Credentials(TlsContexts contexts) {
    this.files = List.of();
    this.modificationTimes = List.of();
    this.contexts = contexts;
  }

  /** Returns credentials that never change, from the contents of the two files. */
  public static Credentials parseCredentials(String authoritiesText, String identityText) {
    try {
      return new Credentials(
          TlsContexts.parseFiles(
              new PemFile(Path.of("authorities"), authoritiesText),
              new PemFile(Path.of("identity"), identityText)));
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot use the credentials: " + e.getMessage(), e);
    }
  }

  public Identity getIdentity() {
    return Identity.fromCertificate(getContexts().certificate());
  }

  public Instant getExpiry() {
    return getContexts().certificate().getNotAfter().toInstant();
  }

  /**
   * Returns the context for one new outbound connection. It does not verify a host name. This waits
   * for a reload, because a client may not have checked its files since its last connection.
   */
  public SslContext getClientContext() {
    checkFiles().join();
    return contexts.clientContext();
  }

  /** Returns the context for one new inbound connection. It requires a client certificate. */
  public SslContext getServerContext() {
    return getContexts().serverContext();
  }

  /** Returns the certificates of the trusted authorities. */
  public List<X509Certificate> getAuthorities() {
    return getContexts().authorities();
  }

  /** Returns the trusted authority that has signed {@code certificate}. */
  public Optional<X509Certificate> findIssuer(X509Certificate certificate) {
    return TlsContexts.findIssuer(certificate, getAuthorities());
  }

  /**
   * Returns whether an earlier result of {@link #findIssuer} is still trusted, without the cost of
   * a signature. An authority's certificate may have been renewed with the same name and key.
   */
  public boolean isTrusted(X509Certificate issuer) {
    return getAuthorities().stream()
        .anyMatch(authority ->
            authority.getSubjectX500Principal().equals(issuer.getSubjectX500Principal())
                && authority.getPublicKey().equals(issuer.getPublicKey()));
  }

  /** Loading can take 100 ms, so the calling event loop keeps the previous contexts meanwhile. */
  private TlsContexts getContexts() {
    var unused = checkFiles();
    return contexts;
  }

  /** Returns the latest reload, which it starts if a file has changed. */
  private synchronized CompletableFuture<?> checkFiles() {
    if (reload.isDone() && System.nanoTime() - lastCheckNanos >= Timing.REFRESH_INTERVAL_NANOS) {
      lastCheckNanos = System.nanoTime();
      List<Long> currentTimes = readModificationTimes();
      if (!currentTimes.equals(modificationTimes)) {
        modificationTimes = currentTimes;
        reload =
            CompletableFuture.runAsync(
                this::reloadContexts, task -> new Thread(task, "sealstore-credentials").start());
      }
    }
    return reload;
  }

  private void reloadContexts() {
    try {
      contexts = loadContexts();
      LOG.info("Reloaded credentials file={}", files.get(1));
    } catch (IllegalArgumentException e) {
      LOG.warn("Keeping the previous credentials: {}", e.getMessage());
    }
  }

  private TlsContexts loadContexts() {
    Path identityFile = files.get(1);
    try {
      return TlsContexts.loadFiles(files.get(0), identityFile);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      // The message of a FileSystemException is often only a path.
      String detail = e instanceof FileSystemException ? e.toString() : e.getMessage();
      throw new IllegalArgumentException(
          "cannot use credentials file=" + identityFile + ": " + detail, e);
    }
  }

  private List<Long> readModificationTimes() {
    return files.stream().map(file -> file.toFile().lastModified()).toList();
  }
}
