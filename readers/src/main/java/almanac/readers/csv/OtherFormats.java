package almanac.readers.csv;

import almanac.engine.core.Encoding.Compression;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Names what a file is when it is not CSV, by how it starts. */
public final class OtherFormats {
    /** Enough to tell any of them. */
    static final int START_BYTES = 272;

    private static final String UNZIP = ". Unzip it first, or zip it with gzip or zstd instead.";
    private static final String CONVERT = ". Save the table as CSV and send that.";
    private static final String IF_CSV = " If it is CSV all the same, pass skip_lines=0.";

    private record Format(Pattern start, String refusal) {
        Format(String start, String refusal) {
            this(Pattern.compile(start, Pattern.DOTALL), refusal);
        }
    }

    private static final Format GZIP =
            new Format("\\x1f\\x8b", "gzip data. Send it with Content-Encoding: gzip, zipped only once.");
    private static final Format ZSTD = new Format(
            "\\x28\\xb5\\x2f\\xfd|[\\x50-\\x5f]\\x2a\\x4d\\x18",
            "zstd data. Send it with Content-Encoding: zstd, zipped only once.");

    private static final Format PARQUET = new Format("PAR1[\\x15\\x19]", "Parquet. Send it with format=parquet.");

    private static final List<Format> BINARY = List.of(
            GZIP,
            ZSTD,
            new Format("BZh[1-9](1AY&SY|\\x17rE8P)", "bzip2 data" + UNZIP),
            new Format("\\xfd7zXZ\\x00", "xz data" + UNZIP),
            new Format("\\x04\\x22\\x4d\\x18", "lz4 data" + UNZIP),
            new Format("\\xff\\x06\\x00\\x00sNaPpY", "Snappy data" + UNZIP),
            new Format("7z\\xbc\\xaf\\x27\\x1c", "a 7z archive" + UNZIP),
            new Format("Rar!\\x1a\\x07", "a RAR archive" + UNZIP),
            new Format("(?=.{99}\\x00).{257}ustar", "a tar archive. Send the CSV file that is in it."),
            new Format("PK\\x03\\x04", "a zip archive or a workbook" + CONVERT),
            new Format("\\xd0\\xcf\\x11\\xe0", "an old Excel workbook (.xls)" + CONVERT),
            PARQUET,
            new Format("ORC[\\x00-\\x08\\x11]", "ORC" + CONVERT),
            new Format("Obj\\x01", "Avro" + CONVERT),
            new Format("ARROW1\\x00", "Arrow" + CONVERT),
            new Format("SQLite format 3\\x00", "an SQLite database" + CONVERT),
            new Format("%PDF-\\d\\.\\d[\r\n]", "a PDF" + CONVERT));

    private static final List<Format> TEXT = List.of(
            new Format(
                    "(?i)\\s*<(!doctype html|(html|head|body|meta|script|title|h1)(\\s|>(?![,;|\t])))",
                    "an HTML page, perhaps from a download that failed. Send the CSV itself." + IF_CSV),
            new Format("\\s*```\\w*[\r\n]", "a Markdown code block. Remove the lines of backticks around the table."),
            new Format("(?i)\\s*<(\\?xml|!--|!doctype |\\w+>\\s*<\\w)", "XML or HTML" + CONVERT + IF_CSV),
            new Format(
                    "\\s*(\\{\\s*\"[^\"]*\"\\s*:|\\{\\s*}\\s*$|\\[\\s*(\\{\\s*\"|\\[|\"|]\\s*$))",
                    "JSON or JSON Lines. With one object on each line, send it with format=jsonl." + IF_CSV),
            new Format(
                    "(?i)\\s*--\\S+\r?\ncontent-(disposition|type):",
                    "wrapped in a form, as curl -F does. Send the CSV itself, as with curl --data-binary @file.csv."));

    private OtherFormats() {}

    /** The {@code Content-Encoding} that a file with these first bytes needs. */
    public static Compression compression(byte[] start) {
        return find(List.of(GZIP, ZSTD), Slice.of(start).latin1())
                .map(format -> format.equals(GZIP) ? Compression.GZIP : Compression.ZSTD)
                .orElse(Compression.NONE);
    }

    public static boolean isParquet(byte[] start) {
        return find(List.of(PARQUET), Slice.of(start).latin1()).isPresent();
    }

    /** Looks at the first bytes, before any charset is applied. */
    static void refuseBinary(Slice start) {
        refuse(find(BINARY, start.first(START_BYTES).latin1()));
    }

    static void refuseText(Slice start) {
        refuse(find(TEXT, start.first(START_BYTES).latin1()));
    }

    /** Whether a file that starts with this name, unquoted, might be taken for one of them. */
    static boolean mayStartWith(String name) {
        return find(TEXT, name + "\n<a").isPresent()
                || name.matches("(?s)[\\[{]\\s*([\\[\\]{}].*)?")
                || find(BINARY, name + "\n").isPresent();
    }

    private static Optional<Format> find(List<Format> formats, String start) {
        return formats.stream()
                .filter(format -> format.start().matcher(start).lookingAt())
                .findFirst();
    }

    private static void refuse(Optional<Format> found) {
        if (found.isPresent()) {
            throw new CsvFault(0, "the file is " + found.get().refusal());
        }
    }
}
