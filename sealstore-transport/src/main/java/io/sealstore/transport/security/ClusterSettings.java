package io.sealstore.transport.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.sealstore.Key;
import io.sealstore.Limits;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings that administrators change while the cluster runs. They are the value of one record,
 * so they are ordered, replicated, backed up and restored like any other.
 *
 * <p>The value is ASCII text with one setting per line. Fields are URL-encoded.
 *
 * <pre>
 * value = "settings 1" ("\n" line)*
 * line  = "restricted" NAME | "revoked" NAME | "grant" NAME PATTERN ACCESS
 *       | "rate" NAME REQUESTS_PER_SECOND | "quota" PATTERN BYTES | "dropping" TABLE
 * </pre>
 *
 * @param quotaBytesByPattern the limit of the total size of the tables of each {@link TablePattern}
 * @param droppedTables those whose drop has started and not finished. They accept no puts.
 */
public record ClusterSettings(
    Map<String, IdentityRule> rulesByName,
    Map<String, Long> quotaBytesByPattern,
    Set<String> droppedTables) {
  public static final Key KEY = Key.ofSystemTable("settings", new byte[0], new byte[0]);
  public static final ClusterSettings EMPTY = new ClusterSettings(Map.of(), Map.of(), Set.of());

  /** The gauge with the version of the record that a node applies. */
  public static final String VERSION_METRIC = "settings_version";

  private static final int FORMAT = 1;

  public ClusterSettings {
    rulesByName = Map.copyOf(rulesByName);
    quotaBytesByPattern = Map.copyOf(quotaBytesByPattern);
    droppedTables = Set.copyOf(droppedTables);
    droppedTables.forEach(Key::checkTable);
    quotaBytesByPattern.forEach((pattern, quotaBytes) -> {
      var unused = new TablePattern(pattern);
      if (quotaBytes < 0) {
        throw new IllegalArgumentException("quotaBytes=" + quotaBytes + " is negative");
      }
    });
  }

  /** Throws {@link IllegalArgumentException} unless it knows every line of {@code value}. */
  public static ClusterSettings parseValue(byte[] value) {
    Map<String, IdentityRule> rules = new HashMap<>();
    Map<String, Long> quotas = new HashMap<>();
    Set<String> droppedTables = new HashSet<>();
    for (String line : new String(value, UTF_8).lines().toList()) {
      List<String> fields =
          Stream.of(line.split(" ", -1)).map(field -> URLDecoder.decode(field, UTF_8)).toList();
      String name = fields.size() < 2 ? "" : fields.get(1);
      IdentityRule rule = rules.getOrDefault(name, IdentityRule.UNLIMITED);
      switch (fields.get(0) + "/" + fields.size()) {
        case "settings/2" -> Limits.checkLimit("settingsFormat", Long.parseLong(name), FORMAT);
        case "restricted/2" ->
            rules.put(
                name, new IdentityRule(/* isRevoked= */ false, Map.of(), rule.requestsPerSecond()));
        case "revoked/2" -> rules.put(name, rule.revokeAccess());
        case "grant/4" ->
            rules.put(name, rule.addGrant(fields.get(2), Access.parseAccess(fields.get(3))));
        case "rate/3" -> rules.put(name, rule.withRequestRate(Long.parseLong(fields.get(2))));
        case "quota/3" -> quotas.put(name, Long.parseLong(fields.get(2)));
        case "dropping/2" -> droppedTables.add(name);
        default -> throw new IllegalArgumentException("setting=\"" + line + "\" is unknown");
      }
    }
    return new ClusterSettings(rules, quotas, droppedTables);
  }

  public byte[] encodeValue() {
    return String.join("\n", listLines()).getBytes(UTF_8);
  }

  public IdentityRule getRule(String name) {
    return rulesByName.getOrDefault(name, IdentityRule.UNLIMITED);
  }

  public ClusterSettings updateRule(String name, UnaryOperator<IdentityRule> update) {
    Map<String, IdentityRule> rules = new HashMap<>(rulesByName);
    rules.put(name, update.apply(getRule(name)));
    rules.remove(name, IdentityRule.UNLIMITED);
    return new ClusterSettings(rules, quotaBytesByPattern, droppedTables);
  }

  /** With null, removes the quota of {@code pattern}. */
  public ClusterSettings withQuota(String pattern, @Nullable Long quotaBytes) {
    Map<String, Long> quotas = new TreeMap<>(quotaBytesByPattern);
    if (quotaBytes != null) {
      quotas.put(pattern, quotaBytes);
    } else if (quotas.remove(pattern) == null) {
      throw new IllegalArgumentException(
          "table=" + pattern + " is not one of those with a quota, " + quotas.keySet());
    }
    return new ClusterSettings(rulesByName, quotas, droppedTables);
  }

  public ClusterSettings withDrop(String table, boolean isRunning) {
    Set<String> tables = new HashSet<>(droppedTables);
    if (isRunning) {
      tables.add(table);
    } else {
      tables.remove(table);
    }
    return new ClusterSettings(rulesByName, quotaBytesByPattern, tables);
  }

  /** Returns the lowest quota that covers {@code table}, or null. */
  public @Nullable Long findQuotaBytes(String table) {
    return quotaBytesByPattern.entrySet().stream()
        .filter(quota -> new TablePattern(quota.getKey()).matchesTable(table))
        .map(Map.Entry::getValue)
        .min(Long::compare)
        .orElse(null);
  }

  /** Names the lines that differ from those of {@code previous}. */
  public String describeChange(ClusterSettings previous) {
    Set<String> added = new LinkedHashSet<>(listLines());
    List<String> removed = new ArrayList<>();
    for (String line : previous.listLines()) {
      if (!added.remove(line)) {
        removed.add(line);
      }
    }
    return "added=" + added + " removed=" + removed;
  }

  public List<String> listLines() {
    List<String> lines = new ArrayList<>(List.of(formatLine("settings", FORMAT)));
    for (String name : new TreeSet<>(rulesByName.keySet())) {
      IdentityRule rule = getRule(name);
      if (rule.grants().isEmpty()) {
        lines.add(formatLine(rule.isRevoked() ? "revoked" : "restricted", name));
      } else if (rule.hasGrants()) {
        rule.grants()
            .forEach((pattern, access) -> lines.add(formatLine("grant", name, pattern, access)));
      }
      if (rule.requestsPerSecond() != IdentityRule.NO_RATE_LIMIT) {
        lines.add(formatLine("rate", name, rule.requestsPerSecond()));
      }
    }
    new TreeMap<>(quotaBytesByPattern)
        .forEach((pattern, quotaBytes) -> lines.add(formatLine("quota", pattern, quotaBytes)));
    new TreeSet<>(droppedTables).forEach(table -> lines.add(formatLine("dropping", table)));
    return lines;
  }

  private static String formatLine(Object... fields) {
    return Stream.of(fields)
        .map(field -> URLEncoder.encode(field.toString(), UTF_8))
        .collect(joining(" "));
  }
}
