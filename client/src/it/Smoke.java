import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.LookupOptions;
import almanac.client.Lookups;
import almanac.client.Query;
import almanac.client.Rows;
import almanac.client.Table;
import almanac.client.TableName;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Uses each of the client's libraries, on whatever class path it is given. Arguments: a URL and a new table's name. */
public final class Smoke {
    public static void main(String[] arguments) throws Exception {
        try (Almanac almanac = Almanac.connect(arguments[0], System.getenv("ALMANAC_TOKEN"))) {
            Table table = almanac.table(arguments[1]);
            byte[] csv = "host,team\nweb-1,shop\n".getBytes(StandardCharsets.UTF_8);
            table.replace(Csv.ofWhole(() -> new ByteArrayInputStream(csv)));
            table.put("web-2", Map.of("team", "café"));
            expect("café", table.get("web-2").row().orElseThrow().get("team"));

            // So patient that it never turns to HTTP.
            Duration minute = Duration.ofMinutes(1);
            Lookups lookups = almanac.openLookups(new LookupOptions(minute, minute, 10, 1));
            List<Rows> found = lookups.getAll(List.of(
                    new Query(table.name(), List.of("web-1")), new Query(TableName.parse("acme/none"), List.of("k"))));
            expect("shop", found.get(0).value(0, "team"));
            expect("table_not_found", found.get(1).failure().orElseThrow().code());
        }
        // A small file leaves unpacked, so zstd is tried by itself.
        var pack = Class.forName("almanac.client.ZstdFrames").getDeclaredMethod("pack", ByteBuffer.class);
        pack.setAccessible(true);
        int packed = ((ByteBuffer) pack.invoke(null, ByteBuffer.allocate(100_000))).remaining();
        expect(true, packed < 1000);
    }

    private static void expect(Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("Expected " + expected + ", but got " + actual);
        }
    }
}
