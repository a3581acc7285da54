package io.sealstore.transport.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.sealstore.Key;
import io.sealstore.Limits;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The settings that administrators change while the cluster runs. They are the value of one record,
 * so they are ordered, replicated, backed up and restored like any other.
 *
 * <p>The value is ASCII text with one setting per line. Fields are URL-encoded.
 *
 * <pre>
 * value = "settings 1" ("\n" line)*
 * line  = "restricted" NAME | "revoked" NAME | "grant" NAME PATTERN ACCESS
 * </pre>
 */
public record ClusterSettings(Map<String, IdentityRule> rulesByName) {
  public static final Key KEY = Key.ofSystemTable("settings", new byte[0], new byte[0]);
  public static final ClusterSettings EMPTY = new ClusterSettings(Map.of());

  /** The gauge with the version of the record that a node applies. */
  public static final String VERSION_METRIC = "settings_version";

  private static final int FORMAT = 1;

  public ClusterSettings {
    rulesByName = Map.copyOf(rulesByName);
  }

  /** Throws {@link IllegalArgumentException} unless it knows every line of {@code value}. */
  public static ClusterSettings parseValue(byte[] value) {
    Map<String, IdentityRule> rules = new HashMap<>();
    for (String line : new String(value, UTF_8).lines().toList()) {
      List<String> fields =
          Stream.of(line.split(" ", -1)).map(field -> URLDecoder.decode(field, UTF_8)).toList();
      String name = fields.size() < 2 ? "" : fields.get(1);
      IdentityRule rule = rules.getOrDefault(name, IdentityRule.UNLIMITED);
      switch (fields.get(0) + "/" + fields.size()) {
        case "settings/2" -> Limits.checkLimit("settingsFormat", Long.parseLong(name), FORMAT);
        case "restricted/2" -> rules.put(name, new IdentityRule(/* isRevoked= */ false, Map.of()));
        case "revoked/2" -> rules.put(name, rule.revokeAccess());
        case "grant/4" ->
            rules.put(name, rule.addGrant(fields.get(2), Access.parseAccess(fields.get(3))));
        default -> throw new IllegalArgumentException("setting=\"" + line + "\" is unknown");
      }
    }
    return new ClusterSettings(rules);
  }

  public byte[] encodeValue() {
    return String.join("\n", listLines()).getBytes(UTF_8);
  }

  /** No rule applies to a node. */
  public IdentityRule getRule(Identity identity) {
    return identity.access() == Access.NODE ? IdentityRule.UNLIMITED : getRule(identity.name());
  }

  public IdentityRule getRule(String name) {
    return rulesByName.getOrDefault(name, IdentityRule.UNLIMITED);
  }

  public ClusterSettings updateRule(String name, UnaryOperator<IdentityRule> update) {
    Map<String, IdentityRule> rules = new HashMap<>(rulesByName);
    rules.put(name, update.apply(getRule(name)));
    rules.remove(name, IdentityRule.UNLIMITED);
    return new ClusterSettings(rules);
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

  private List<String> listLines() {
    List<String> lines = new ArrayList<>(List.of(formatLine("settings", FORMAT)));
    for (String name : new TreeSet<>(rulesByName.keySet())) {
      IdentityRule rule = getRule(name);
      if (rule.grants().isEmpty()) {
        lines.add(formatLine(rule.isRevoked() ? "revoked" : "restricted", name));
      } else if (rule.hasGrants()) {
        rule.grants()
            .forEach((pattern, access) -> lines.add(formatLine("grant", name, pattern, access)));
      }
    }
    return lines;
  }

  private static String formatLine(Object... fields) {
    return Stream.of(fields)
        .map(field -> URLEncoder.encode(field.toString(), UTF_8))
        .collect(joining(" "));
  }
}
