package io.sealstore.http.server;

import io.netty.channel.Channel;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.IdentityRule;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Passes the {@link ClusterSettings} from a node's event loop to its HTTP threads. */
public final class SharedSettings {
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private volatile ClusterSettings settings = ClusterSettings.EMPTY;
  private volatile boolean isKnown;

  /** Whether the settings are from the log or from the node's disk. */
  private volatile boolean isLoaded;

  /** With null, the last settings stay, but count as outdated. */
  public void setSettings(@Nullable ClusterSettings newSettings) {
    if (newSettings != null) {
      applySettings(newSettings);
    }
    isKnown = newSettings != null;
  }

  /** Applies the node's stored settings as outdated ones, unless there are any already. */
  public void setStoredSettings(ClusterSettings storedSettings) {
    if (!isLoaded) {
      applySettings(storedSettings);
    }
  }

  private void applySettings(ClusterSettings newSettings) {
    settings = newSettings;
    isLoaded = true;
    listeners.forEach(Runnable::run);
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  /** Call this before {@link #getRule}. */
  boolean isKnown() {
    return isKnown;
  }

  /** Call this before {@link #getRule}. */
  boolean isLoaded() {
    return isLoaded;
  }

  /** Returns whether {@code identity}, which is null without TLS, may see every table's size. */
  public boolean canListTables(@Nullable Identity identity) {
    return identity == null || (isLoaded && getRule(identity).hasAccessToAllTables(Access.MONITOR));
  }

  IdentityRule getRule(Identity identity) {
    return settings.getRule(identity.name());
  }

  /** Runs {@code listener} on the event loop of {@code channel} after each change. */
  void addListener(Channel channel, Runnable listener) {
    Runnable task = () -> channel.eventLoop().execute(listener);
    listeners.add(task);
    channel.closeFuture().addListener(_ -> listeners.remove(task));
  }
}
