package io.sealstore.transport.security;

import io.sealstore.Key;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's settings say about one client identity. They never raise the access of its
 * certificate.
 *
 * @param grants the access to the tables of each pattern, which is a name or a prefix and {@code *}
 */
public record IdentityRule(boolean isRevoked, Map<String, Access> grants) {
  public static final String ALL_TABLES = "*";

  /** The pattern of all idempotency keys. No table has this name. */
  public static final String ALL_IDEMPOTENCY_KEYS = "$idempotency";

  /** The rule of an identity that the settings do not name. */
  public static final IdentityRule UNLIMITED =
      new IdentityRule(/* isRevoked= */ false, Map.of(ALL_TABLES, Access.ADMIN));

  public IdentityRule {
    grants.forEach(IdentityRule::checkGrant);
    grants = Collections.unmodifiableMap(new TreeMap<>(grants));
  }

  /** Returns the start of the names that {@code pattern} matches, or null for a single name. */
  public static @Nullable String findPrefix(String pattern) {
    return pattern.endsWith(ALL_TABLES) ? pattern.substring(0, pattern.length() - 1) : null;
  }

  /** Returns whether the grants limit the identity at all. */
  public boolean hasGrants() {
    return !grants.containsValue(Access.ADMIN);
  }

  public Access getHighestAccess() {
    return grants.isEmpty() ? Access.MONITOR : Collections.max(grants.values());
  }

  public boolean canReadAllTables() {
    return grants.getOrDefault(ALL_TABLES, Access.MONITOR).includes(Access.READ_ONLY);
  }

  /** The first grant ends the access to all other tables. Any grant ends a revocation. */
  public IdentityRule addGrant(String pattern, Access access) {
    Map<String, Access> newGrants =
        new HashMap<>(hasGrants() && access != Access.ADMIN ? grants : Map.of());
    newGrants.put(pattern, access);
    return new IdentityRule(/* isRevoked= */ false, newGrants);
  }

  /** Without its last grant, the identity has access to no table. */
  public IdentityRule removeGrant(String pattern) {
    Map<String, Access> newGrants = new TreeMap<>(hasGrants() ? grants : Map.of());
    if (newGrants.remove(pattern) == null) {
      throw new IllegalArgumentException(
          "table=" + pattern + " is not one of the granted patterns=" + newGrants.keySet());
    }
    return new IdentityRule(isRevoked, newGrants);
  }

  public IdentityRule revokeAccess() {
    return new IdentityRule(/* isRevoked= */ true, Map.of());
  }

  private static void checkGrant(String pattern, Access access) {
    String name = Objects.requireNonNullElse(findPrefix(pattern), pattern);
    if (name.contains(ALL_TABLES)) {
      throw new IllegalArgumentException("table=" + pattern + " has a * before its end");
    }
    if (!pattern.equals(ALL_TABLES) && !pattern.equals(ALL_IDEMPOTENCY_KEYS)) {
      Key.checkTable(name);
    }
    if (access == Access.NODE || (access == Access.ADMIN && !pattern.equals(ALL_TABLES))) {
      throw new IllegalArgumentException(
          "access=" + access + " cannot be granted for table=" + pattern);
    }
  }
}
