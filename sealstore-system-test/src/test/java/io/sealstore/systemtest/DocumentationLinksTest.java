package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the relative links of the Markdown pages to their files and headings. */
class DocumentationLinksTest {
  private static final List<String> PAGE_DIRECTORIES =
      List.of("", "docs", "journal", "examples/booking-service");
  private static final Pattern CODE = Pattern.compile("(?s)```.*?```|`[^`\n]*`");
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]*)(?:#([^)]*))?\\)");

  @Test
  void resolvesEveryRelativeLink() throws IOException {
    assertThat(findBrokenLinks(DocumentationTest.ROOT_DIRECTORY)).isEmpty();
  }

  @Test
  void detectsMissingFileAndHeading(@TempDir Path directory) throws IOException {
    for (String name : PAGE_DIRECTORIES) {
      Files.createDirectories(directory.resolve(name));
    }
    Files.writeString(
        directory.resolve("README.md"),
        "## A, `b`\n[1](#a-b) [2](README.md#c) [3](absent.md) [4](https://example.com)");

    assertThat(findBrokenLinks(directory))
        .containsExactly("README.md: ](README.md#c)", "README.md: ](absent.md)");
  }

  static List<String> findBrokenLinks(Path rootDirectory) throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : listPages(rootDirectory)) {
      String text = CODE.matcher(Files.readString(page)).replaceAll("");
      for (MatchResult link : LINK.matcher(text).results().toList()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        if (!Files.exists(target)
            || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
          brokenLinks.add(rootDirectory.relativize(page) + ": " + link.group());
        }
      }
    }
    return brokenLinks;
  }

  static List<Path> listPages(Path rootDirectory) throws IOException {
    List<Path> pages = new ArrayList<>();
    for (String name : PAGE_DIRECTORIES) {
      int maxDepth = name.equals("journal") ? Integer.MAX_VALUE : 1;
      try (Stream<Path> paths = Files.walk(rootDirectory.resolve(name), maxDepth)) {
        paths.filter(path -> path.toString().endsWith(".md")).forEach(pages::add);
      }
    }
    return pages;
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(line -> line.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").strip())
        .map(heading -> heading.replace(' ', '-'))
        .toList();
  }
}
