
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Made-up tables, as CSV lines with the key's stored form first. A row follows from its number alone. */
enum Shape {
    // The codec was tuned on these.
    DIGITS((out, row, random) -> out.append(100_000_000_000L + spread(row))
            .append(',').append(random.nextInt(100, 1000)).append('.').append(random.nextInt(10)).append(random.nextInt(10))
            .append(",team").append(random.nextInt(10)).append(random.nextInt(10))),
    UUIDS((out, row, random) -> cells(out, uuid(random), random.nextInt(1, 40_000_000),
            skewed(random, "free", "starter", "team", "business", "enterprise"), time(random), random.nextInt(5) > 0)),
    HOSTS((out, row, random) -> {
        String region = skewed(random, "us-east-1", "eu-west-1", "us-west-2", "eu-central-1", "ap-southeast-2", "sa-east-1");
        String stage = skewed(random, "prod", "staging", "dev");
        cells(out, name(random, 400) + "-" + Long.toString(row, 36) + "." + region + "." + stage + ".example.com",
                "10." + random.nextInt(256) + "." + random.nextInt(256) + "." + random.nextInt(256),
                "team-" + name(random, 120), stage, HexFormat.of().toHexDigits(random.nextInt()));
    }),
    TEXT((out, row, random) -> cells(out, "T-" + spread(row) , quoted(prose(random, 3, 9)), quoted(prose(random, 5, 60)),
            skewed(random, "closed", "open", "waiting"))),
    WIDE((out, row, random) -> {
        out.append("acct_").append(HexFormat.of().toHexDigits(row * 0x9e3779b97f4a7c15L));
        for (int column = 1; column < 50; column++) {
            out.append(',').append(switch (column % 10) {
                case 0 -> random.nextBoolean();
                case 1, 2 -> name(random, 3 + column);
                case 3 -> zipf(random, 100_000);
                case 4 -> zipf(random, 10_000) + "." + random.nextInt(10, 100);
                case 5 -> LocalDate.ofEpochDay(random.nextInt(17_000, 20_500));
                case 6 -> random.nextInt(10) < 8 ? "" : name(random, 3000);
                case 7 -> random.nextInt(100);
                case 8 -> name(random, 3000) + " " + name(random, 3000);
                default -> random.nextInt(3) == 0 ? "" : time(random);
            });
        }
    }),

    // These were set aside, and first run once the format was fixed.
    ORDERS((out, row, random) -> cells(out, row + 1, Instant.ofEpochMilli(1_700_000_000_000L + 37 * row + random.nextInt(30)),
            "C" + zipf(random, 5_000_000), random.nextInt(50) == 0 ? "N/A" : (random.nextInt(20) == 0 ? "-" : "") + zipf(random, 900_000) / 100.0,
            skewed(random, "USD", "EUR", "GBP", "JPY"))),
    EMAILS((out, row, random) -> {
        String email = name(random, 3000) + "." + name(random, 3000) + row + "@" + name(random, 2000) + ".example";
        cells(out, email, random.nextInt(10) == 0 ? email.toUpperCase(Locale.ROOT) : email, skewed(random, "yes", "no", "bounced"));
    }),
    RANGES((out, row, random) -> {
        String range = row % 5 == 4
                ? "2001:db8:%x:%x::/64".formatted(1 + (row >> 15), 1 + (row & 0x7fff))
                : (1 + (row >> 20)) + "." + (row >> 12 & 255) + "." + (row >> 4 & 255) + "." + (row & 15) * 16 + "/28";
        int network = zipf(new SplittableRandom(row >> 5), 60_000);
        cells(out, range, range, "AS" + network, name(new SplittableRandom(network), 3000) + " Networks",
                random.nextInt(-900_000, 900_000) / 1e4, random.nextInt(-1_800_000, 1_800_000) / 1e4);
    }),
    URLS((out, row, random) -> cells(out, "https://www." + name(random, 3000) + ".example/" + name(random, 50) + "/" + name(random, 3000) + "?id=" + row,
            quoted("{\"score\":%d,\"tags\":[\"%s\",\"%s\"],\"safe\":%b}".formatted(random.nextInt(1000), name(random, 200), name(random, 200), random.nextBoolean())))),
    TOKENS((out, row, random) -> {
        byte[] secret = new byte[32];
        random.nextBytes(secret);
        cells(out, Base64.getUrlEncoder().encodeToString(secret), uuid(random).toUpperCase(Locale.ROOT), random.nextDouble());
    }),
    CHINESE((out, row, random) -> {
        out.append("P").append(spread(row)).append(',');
        random.ints(random.nextInt(8, 50)).forEach(_ -> out.append((char) (0x4e00 + zipf(random, 3500) * 7919 % 20_000)));
    }),
    SPARSE((out, row, random) -> {
        out.append(spread(row));
        for (int column = 1; column < 500; column++) {
            out.append(',').append(random.nextInt(2 + column / 10) > 0 ? "" : column % 2 == 0 ? zipf(random, 5000) : name(random, 500));
        }
    });

    private interface Line {
        void write(StringBuilder out, long row, SplittableRandom random);
    }

    /** The only English at hand: the release's journal and manual. */
    private static final class English {
        static final String[] WORDS = read();
        static final String[] NAMES = Stream.of(WORDS).filter(word -> word.matches("[a-z]{4,}")).distinct().toArray(String[]::new);

        private static String[] read() {
            List<String> words = new ArrayList<>();
            for (String folder : List.of("docs", "journal")) {
                try (Stream<Path> files = Files.list(Path.of(System.getenv("RELEASE"), folder))) {
                    for (Path file : files.filter(path -> path.toString().endsWith(".md")).sorted().toList()) {
                        words.addAll(List.of(Files.readString(file).split("[\\s|]+")));
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            return words.toArray(new String[0]);
        }
    }

    private final Line line;

    Shape(Line line) {
        this.line = line;
    }

    void write(StringBuilder out, long row) {
        line.write(out, row, new SplittableRandom(new SplittableRandom(row).nextLong()));
        out.append('\n');
    }

    private static void cells(StringBuilder out, Object... cells) {
        for (int cell = 0; cell < cells.length; cell++) {
            out.append(cell == 0 ? "" : ",").append(cells[cell]);
        }
    }

    /** As the benchmark's keys: distinct, and in no order. */
    private static long spread(long row) {
        long range = 900_000_000_000L;
        long step = 55_623_058_987L;
        return ((row >> 16) * ((step << 16) % range) + (row & 0xffff) * step + 1) % range;
    }

    /** From 0, with a chance of about one over the rank. */
    private static int zipf(SplittableRandom random, int count) {
        return (int) Math.pow(count + 1, random.nextDouble()) - 1;
    }

    private static String skewed(SplittableRandom random, String... values) {
        return values[zipf(random, values.length)];
    }

    private static String name(SplittableRandom random, int among) {
        return English.NAMES[zipf(random, among) % English.NAMES.length];
    }

    private static String uuid(SplittableRandom random) {
        return new UUID(random.nextLong() & ~0xf000L | 0x4000, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
    }

    private static Instant time(SplittableRandom random) {
        return Instant.ofEpochSecond(random.nextLong(1_550_000_000, 1_790_000_000));
    }

    /** Runs of three words, each from a random place. */
    private static String prose(SplittableRandom random, int leastWords, int mostWords) {
        StringBuilder text = new StringBuilder();
        for (int word = 0, count = random.nextInt(leastWords, mostWords), at = 0; word < count; word++) {
            at = word % 3 == 0 ? random.nextInt(English.WORDS.length - 3) : at + 1;
            text.append(word == 0 ? "" : " ").append(English.WORDS[at]);
        }
        return text.toString();
    }

    private static String quoted(String text) {
        return '"' + text.replace("\"", "\"\"") + '"';
    }
}
