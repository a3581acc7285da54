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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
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

  private long lastCheckNanos = System.nanoTime();
  private volatile TlsContexts contexts;
  private volatile @Nullable String reloadFailure;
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
    try {
      contexts = TlsContexts.loadFiles(files.get(0), files.get(1), /* previousIdentity= */ null);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new IllegalArgumentException(describeFailure(e), e);
    }
  }

  private Credentials(TlsContexts contexts) {
    this.files = List.of();
    this.contexts = contexts;
  }

  /** Returns credentials that never change, from the contents of the two files. */
  public static Credentials parseCredentials(String authoritiesText, String identityText) {
    try {
      return new Credentials(
          TlsContexts.parseFiles(
              new PemFile(Path.of("authorities"), authoritiesText),
              new PemFile(Path.of("identity"), identityText),
              /* previousIdentity= */ null));
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot use the credentials: " + e.getMessage(), e);
    }
  }

  public Identity getIdentity() {
    return Identity.fromCertificate(getContexts().certificate());
  }

  /** Returns when the certificate or that of its authority expires, whichever is earlier. */
  public Instant getExpiry() {
    return getContexts().expiry();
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

  /** Returns whether the files differ from the credentials in use, and are unusable. */
  public boolean hasReloadFailed() {
    var unused = checkFiles();
    return reloadFailure != null;
  }

  /** Loading can take 100 ms, so the calling event loop keeps the previous contexts meanwhile. */
  private TlsContexts getContexts() {
    var unused = checkFiles();
    return contexts;
  }

  /** Returns the latest reload, which it starts unless the files are those in use. */
  private synchronized CompletableFuture<?> checkFiles() {
    if (!files.isEmpty()
        && reload.isDone()
        && System.nanoTime() - lastCheckNanos >= Timing.REFRESH_INTERVAL_NANOS) {
      lastCheckNanos = System.nanoTime();
      if (areFilesInUse()) {
        reloadFailure = null;
      } else {
        reload =
            CompletableFuture.runAsync(
                this::reloadContexts, task -> new Thread(task, "sealstore-credentials").start());
      }
    }
    return reload;
  }

  /** Compares contents, because neither a copy nor a new owner need change a modification time. */
  private boolean areFilesInUse() {
    try {
      return contexts
          .sourceFiles()
          .equals(List.of(PemFile.readFile(files.get(0)), PemFile.readFile(files.get(1))));
    } catch (IOException e) {
      return false;
    }
  }

  private void reloadContexts() {
    try {
      contexts =
          TlsContexts.loadFiles(
              files.get(0), files.get(1), Identity.fromCertificate(contexts.certificate()));
      reloadFailure = null;
      LOG.info("Reloaded credentials file={}", files.get(1));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      String failure = describeFailure(e);
      if (!failure.equals(reloadFailure)) {
        LOG.warn("Keeping the previous credentials, and retrying every second: {}", failure);
      }
      reloadFailure = failure;
    }
  }

  private String describeFailure(Exception cause) {
    // The message of a FileSystemException is often only a path.
    String detail = cause instanceof FileSystemException ? cause.toString() : cause.getMessage();
    return "cannot use credentials file=" + files.get(1) + ": " + detail;
  }
}
