package almanac.sync;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Knows the folders whose files are not all current, because a log beside or above them says which ones count. */
public final class LakeTables {
    /** @param sign what paths under {@code start} show the format */
    private record Format(String name, String start, Pattern sign) {}

    private static final Pattern ANY = Pattern.compile("(?s).*");
    private static final List<Format> FORMATS = List.of(
            new Format("a Delta table", "_delta_log/", ANY),
            new Format("a Hudi table", ".hoodie/", ANY),
            new Format(
                    "an Iceberg table",
                    "metadata/",
                    Pattern.compile("metadata/(v\\d+|\\d+(-[^/]*)?)(\\.gz)?\\.metadata\\.json(\\.gz)?")));

    /** Such tables write Parquet files, with a UUID in their names or below a folder {@code data}. They write no marker there. */
    private static final Pattern DATA_FILE =
            Pattern.compile("(?s)(.*/data/.*|.*\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}[^/]*)\\.parquet");

    private static final String STARTED = "_started_";
    private static final String COMMITTED = "_committed_";

    /** Databricks puts the number of the run into the name of each file. */
    private static final Pattern RUN = Pattern.compile("(?<=-tid-)\\d+(?=-)|(?<=^" + STARTED + ")\\d+$");

    private LakeTables() {}

    /** @throws IllegalArgumentException if the folder belongs to such a table, or has files of a Databricks run that didn't commit */
    public static void refuse(Folder folder) throws IOException {
        List<String> runs = folder.entries().stream()
                .flatMap(entry -> RUN.matcher(entry.name()).results())
                .map(found -> found.group())
                .distinct()
                .toList();
        List<String> unsure = new ArrayList<>();
        for (String run : runs) {
            Optional<Folder.Entry> commit = folder.find(COMMITTED + run);
            if (commit.isEmpty()) {
                unsure.add(run);
            } else if (runs.size() > 1) {
                requireRemoved(folder, commit.get());
            }
        }
        for (int levelsUp = 0; levelsUp <= folder.depth(); levelsUp++) {
            for (Format format : FORMATS) {
                if (folder.hasPath(levelsUp, format.start, format.sign.asMatchPredicate())) {
                    throw new IllegalArgumentException("it is " + (levelsUp == 0 ? "" : "inside ") + format.name
                            + ", whose folders also hold the files of deleted rows. Export the table");
                }
            }
            requireCommitted(folder, levelsUp, unsure);
        }
        requireSightAbove(folder);
    }

    /** That no log was found says nothing where the reader may not look. */
    private static void requireSightAbove(Folder folder) throws IOException {
        String address = folder.addresses().getFirst();
        if (folder.find(Export.MARKER).isEmpty()
                && folder.entries().stream()
                        .anyMatch(entry ->
                                DATA_FILE.matcher(address + entry.name()).matches())
                && !IntStream.rangeClosed(1, folder.depth()).allMatch(folder::mayLook)) {
            throw new IllegalArgumentException(
                    "its files are named like those of an Iceberg, Delta or Hudi table, which would"
                            + " hold deleted rows too, and its keys may not list the prefixes above it to find out. Let them, or"
                            + " have the export write a " + Export.MARKER + " or a manifest");
        }
    }

    private static void requireCommitted(Folder folder, int levelsUp, List<String> runs) throws IOException {
        for (String run : runs) {
            if (has(folder, levelsUp, STARTED + run) && !has(folder, levelsUp, COMMITTED + run)) {
                throw new IllegalArgumentException("the Databricks run " + run + " wrote to it, and has no " + COMMITTED
                        + run + ". If that run failed, delete the files with its number in their names");
            }
        }
    }

    /** A run that overwrites another lists that one's files, which may be deleted only later. */
    private static void requireRemoved(Folder folder, Folder.Entry commit) throws IOException {
        for (String name : Manifest.namesListedIn(folder, commit, "removed")) {
            if (Manifest.isInside(name) && folder.find(name).isPresent()) {
                throw new IllegalArgumentException("it still has " + Export.quoted(name) + ", which " + commit.name()
                        + " says that a Databricks run has removed. Delete such files, as VACUUM does");
            }
        }
    }

    private static boolean has(Folder folder, int levelsUp, String name) throws IOException {
        return folder.hasPath(levelsUp, name, name::equals);
    }
}
