import almanac.client.Almanac;
import almanac.client.AlmanacClientException;
import almanac.client.Lookups;
import almanac.client.Query;
import almanac.client.Rows;
import almanac.client.TableName;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Copies JSON log events from standard input to standard output, adding each one's row from its tenant's hosts table. */
public final class Enrich {
    private static final int BATCH_EVENTS = 1000;
    private static final JsonMapper JSON = new JsonMapper();

    public static void main(String[] arguments) throws IOException {
        String token = System.getenv("ALMANAC_TOKEN");
        if (arguments.length != 1 || token == null) {
            System.err.println("Usage: ALMANAC_TOKEN=... run URL[,URL...] < events.jsonl");
            System.exit(2);
        }
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        Writer out = new BufferedWriter(new OutputStreamWriter(System.out, StandardCharsets.UTF_8));
        try (Lookups lookups = Almanac.connect(arguments[0], token).openLookups()) {
            List<ObjectNode> batch = new ArrayList<>();
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                batch.add(JSON.readValue(line, ObjectNode.class));
                // A batch is whatever has arrived, so a quiet stream isn't held back.
                if (batch.size() == BATCH_EVENTS || !in.ready()) {
                    enrich(lookups, batch);
                    for (ObjectNode event : batch) {
                        out.write(JSON.writeValueAsString(event) + "\n");
                    }
                    out.flush();
                    batch.clear();
                }
            }
        }
    }

    /** Makes one lookup for each tenant in the batch, all at the same time. */
    private static void enrich(Lookups lookups, List<ObjectNode> batch) {
        Map<String, List<ObjectNode>> byTenant = new HashMap<>();
        for (ObjectNode event : batch) {
            byTenant.computeIfAbsent(event.required("tenant").asString(), tenant -> new ArrayList<>()).add(event);
        }
        List<CompletableFuture<Void>> started = new ArrayList<>();
        byTenant.forEach((tenant, events) -> {
            List<String> hosts = events.stream().map(event -> event.required("host").asString()).toList();
            started.add(lookups.getAsync(new Query(new TableName(tenant, "hosts"), hosts))
                    .handle((rows, failure) -> {
                        for (int i = 0; i < events.size(); i++) {
                            label(events.get(i), rows, i, failure);
                        }
                        return null;
                    }));
        });
        started.forEach(CompletableFuture::join);
    }

    /** An event whose lookup failed is passed on with the reason. */
    private static void label(ObjectNode event, Rows rows, int index, Throwable failure) {
        if (failure instanceof AlmanacClientException error) {
            event.put("hosts_error", error.code());
        } else {
            event.put("hosts_version", rows.version());
            event.putPOJO("host_row", rows.row(index).orElse(null));
        }
    }
}
