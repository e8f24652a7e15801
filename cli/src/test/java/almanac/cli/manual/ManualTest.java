package almanac.cli.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
    private static final Pattern MENTION = Pattern.compile("\\b(docs/[\\w/-]+\\.md(#[\\w-]+)?)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

    @Test
    void referenceIsWhatTheCodeSays() throws IOException {
        for (Map.Entry<String, Page> page : Reference.pages().entrySet()) {
            assertThat(ROOT.resolve("docs/reference").resolve(page.getKey()))
                    .as("The reference is stale. Run bin/reference, and commit what it writes")
                    .hasContent(page.getValue().text());
        }
    }

    @Test
    void everyLinkLeadsToAFileAndItsHeading() throws IOException {
        List<Path> pages = files(ROOT, ".*\\.md");
        List<String> broken = new ArrayList<>();
        for (Path page : pages) {
            for (Matcher link = LINK.matcher(prose(page).replaceAll("`[^`\n]*`", "")); link.find(); ) {
                String target = link.group(1);
                if (!exists(
                        page.resolve("..").normalize(),
                        target.startsWith("#") ? page.getFileName() + target : target)) {
                    broken.add(page + ": " + target);
                }
            }
        }
        assertThat(pages).contains(ROOT.resolve("docs/promises.md"));
        assertThat(broken).isEmpty();
    }

    @Test
    void everyPageThatTheCodeNamesExists() throws IOException {
        List<Path> sources = files(ROOT, ".*\\.(java|js|yml|conf|service)|openapi\\.json");
        sources.addAll(files(ROOT.resolve("bin"), ".*"));
        List<String> broken = new ArrayList<>();
        for (Path source : sources) {
            for (Matcher mention = MENTION.matcher(Files.readString(source)); mention.find(); ) {
                if (!exists(ROOT, mention.group(1))) {
                    broken.add(source + ": " + mention.group(1));
                }
            }
        }
        assertThat(broken).isEmpty();
    }

    private static boolean exists(Path folder, String target) throws IOException {
        String[] parts = target.split("#", 2);
        Path file = folder.resolve(parts[0]);
        if (parts.length == 1 || !Files.exists(file)) {
            return Files.exists(file);
        }
        return HEADING.matcher(prose(file))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .anyMatch(parts[1]::equals);
    }

    private static String prose(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?sm)^ *```.*?^ *```", "");
    }

    /** Leaves out hidden folders, and those that builds make. */
    private static List<Path> files(Path folder, String names) throws IOException {
        List<Path> found = new ArrayList<>();
        try (Stream<Path> children = Files.list(folder)) {
            for (Path child : children.toList()) {
                String name = String.valueOf(child.getFileName());
                if (Files.isDirectory(child) && !name.matches("\\..*|target|node_modules")) {
                    found.addAll(files(child, names));
                } else if (Files.isRegularFile(child) && name.matches(names)) {
                    found.add(child);
                }
            }
        }
        return found;
    }
}
