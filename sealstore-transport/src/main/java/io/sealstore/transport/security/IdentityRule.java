package io.sealstore.transport.security;

import static io.sealstore.transport.security.TablePattern.ALL_TABLES;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * What the cluster's settings say about one client identity. They never raise the access of its
 * certificate.
 *
 * @param grants the access to the tables of each {@link TablePattern}
 * @param requestsPerSecond the limit at each gateway, or {@link #NO_RATE_LIMIT}
 */
public record IdentityRule(boolean isRevoked, Map<String, Access> grants, long requestsPerSecond) {
  public static final long NO_RATE_LIMIT = 0;

  /** The pattern of all idempotency keys. No table has this name. */
  public static final String ALL_IDEMPOTENCY_KEYS = "$idempotency";

  /** The rule of an identity that the settings do not name. */
  public static final IdentityRule UNLIMITED =
      new IdentityRule(/* isRevoked= */ false, Map.of(ALL_TABLES, Access.ADMIN), NO_RATE_LIMIT);

  public IdentityRule {
    if (requestsPerSecond < 0) {
      throw new IllegalArgumentException("requestsPerSecond=" + requestsPerSecond + " is negative");
    }
    grants.forEach(IdentityRule::checkGrant);
    grants = Collections.unmodifiableMap(new TreeMap<>(grants));
  }

  /** Returns whether the grants limit the identity at all. */
  public boolean hasGrants() {
    return !grants.containsValue(Access.ADMIN);
  }

  public Access getHighestAccess() {
    return grants.isEmpty() ? Access.MONITOR : Collections.max(grants.values());
  }

  public boolean canReadAllTables() {
    return hasAccessToAllTables(Access.READ_ONLY);
  }

  /** Returns whether a grant for {@code *} includes {@code access}. */
  public boolean hasAccessToAllTables(Access access) {
    Access granted = grants.get(ALL_TABLES);
    return granted != null && granted.includes(access);
  }

  /** Returns whether this rule denies anything that {@code previous} permits. */
  public boolean isNarrowerThan(IdentityRule previous) {
    return (isRevoked && !previous.isRevoked)
        || (hasGrants()
            && previous.grants.entrySet().stream()
                .anyMatch(grant ->
                    !grants
                        .getOrDefault(grant.getKey(), Access.MONITOR)
                        .includes(grant.getValue())));
  }

  /** Returns the rule with this rate that permits only what both rules permit. */
  public IdentityRule intersectAccess(IdentityRule other) {
    Map<String, Access> commonGrants = new HashMap<>();
    BinaryOperator<Access> lower = BinaryOperator.minBy(Comparator.naturalOrder());
    BinaryOperator<Access> higher = BinaryOperator.maxBy(Comparator.naturalOrder());
    for (Map.Entry<String, Access> own : grants.entrySet()) {
      other.grants.forEach((pattern, access) -> {
        Access commonAccess = lower.apply(access, own.getValue());
        if (coversPattern(pattern, own.getKey())) {
          commonGrants.merge(own.getKey(), commonAccess, higher);
        } else if (coversPattern(own.getKey(), pattern)) {
          commonGrants.merge(pattern, commonAccess, higher);
        }
      });
    }
    return new IdentityRule(isRevoked || other.isRevoked, commonGrants, requestsPerSecond);
  }

  /** The first grant ends the access to all other tables. */
  public IdentityRule addGrant(String pattern, Access access) {
    if (isRevoked) {
      throw new IllegalArgumentException(
          "the identity is revoked; issue one with a new name, or pass --reinstate to make every earlier key of this name valid again");
    }
    Map<String, Access> newGrants =
        new HashMap<>(hasGrants() && access != Access.ADMIN ? grants : Map.of());
    newGrants.put(pattern, access);
    return new IdentityRule(/* isRevoked= */ false, newGrants, requestsPerSecond);
  }

  /** Without its last grant, the identity has access to no table. */
  public IdentityRule removeGrant(String pattern) {
    Map<String, Access> newGrants = new TreeMap<>(hasGrants() ? grants : Map.of());
    if (newGrants.remove(pattern) == null) {
      throw new IllegalArgumentException(
          "table=" + pattern + " is not one of the granted patterns=" + newGrants.keySet());
    }
    return new IdentityRule(isRevoked, newGrants, requestsPerSecond);
  }

  public IdentityRule revokeAccess() {
    return new IdentityRule(/* isRevoked= */ true, Map.of(), requestsPerSecond);
  }

  /** Ends a revocation, for every key of the identity. It then has access to no table. */
  public IdentityRule reinstateAccess() {
    return new IdentityRule(/* isRevoked= */ false, grants, requestsPerSecond);
  }

  public IdentityRule withRequestRate(long newRequestsPerSecond) {
    return new IdentityRule(isRevoked, grants, newRequestsPerSecond);
  }

  private static boolean coversPattern(String outer, String inner) {
    return outer.equals(inner)
        || (outer.endsWith(ALL_TABLES) && inner.startsWith(outer.substring(0, outer.length() - 1)));
  }

  private static void checkGrant(String pattern, Access access) {
    if (!pattern.equals(ALL_IDEMPOTENCY_KEYS)) {
      var unused = new TablePattern(pattern);
    }
    if (access == Access.NODE || (access == Access.ADMIN && !pattern.equals(ALL_TABLES))) {
      throw new IllegalArgumentException(
          "access=" + access + " cannot be granted for table=" + pattern);
    }
  }
}
