package io.sealstore.server;

import static java.util.Objects.requireNonNullElse;

/** Identifies the running code. */
public final class Build {
  /** The release, followed by {@code +COMMIT} if the launcher has built it in a Git checkout. */
  public static final String VERSION =
      requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "unpackaged");

  private Build() {}
}
