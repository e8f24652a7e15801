import almanac.client.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A client with local tables, which makes the lookups on its input's lines. Arguments: URLs, token, folder, bytes, lease in seconds. */
public class Reader {
    public static void main(String[] a) throws Exception {
        Almanac almanac = Almanac.connect(a[0], a[1]);
        Lookups lookups = almanac.openLookups(LookupOptions.DEFAULT.withLocalFolder(Path.of(a[2]))
                .withLocalBytes(Long.parseLong(a[3])).withLocalLease(Duration.ofSeconds(Long.parseLong(a[4]))));
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, "UTF-8"));
        System.out.println("{}");
        for (String line; (line = in.readLine()) != null; ) {
            System.out.println(answer(lookups, JsonMapper.shared().readTree(line)));
        }
        lookups.close();
        almanac.close();
    }

    static final Map<String, Enricher<String>> ENRICHERS = new HashMap<>();

    static String answer(Lookups lookups, JsonNode c) {
        long start = System.nanoTime();
        Map<String, Object> out = new LinkedHashMap<>();
        try {
            String name = c.get("name").asString();
            List<String> keys = c.path("keys").valueStream().map(JsonNode::asString).toList();
            switch (c.get("op").asString()) {
                case "keep" -> lookups.keepLocal(name).get(15, TimeUnit.SECONDS);
                case "stats" -> {
                    out.put("tables", lookups.localStats().tables().stream().map(Object::toString).sorted().toList());
                    out.put("bytes", lookups.localStats().bytes());
                }
                case "get" -> note(lookups.get(new Query(TableName.parse(name), keys, c.path("min").asLong(0))), out);
                case "enrich" -> {
                    TableName t = TableName.parse(name);
                    Enricher<String> e = ENRICHERS.computeIfAbsent(name, n -> lookups.enricher(
                            EnrichmentPlan.<String>byTenant(k -> t.tenant()).lookUp(t.table(), k -> k)));
                    List<Object> each = new ArrayList<>();
                    for (Enriched<String> one : e.enrichAll(keys)) {
                        Map<String, Object> m = new LinkedHashMap<>();
                        note(one.answer(t.table()), m);
                        each.add(m);
                    }
                    out.put("each", each);
                }
            }
        } catch (AlmanacClientException e) {
            out.put("error", e.code());
        } catch (Exception e) {
            out.put("error", e.toString());
        }
        out.put("ms", (System.nanoTime() - start) / 1_000_000);
        return JsonMapper.shared().writeValueAsString(out);
    }

    static void note(Rows rows, Map<String, Object> out) {
        if (rows.failure().isPresent()) {
            out.put("error", rows.failure().get().code());
            return;
        }
        out.put("version", rows.version());
        out.put("stale", rows.stale());
        out.put("local", rows.local());
        List<Object> all = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) all.add(rows.row(i).orElse(null));
        out.put("rows", all);
    }
}
