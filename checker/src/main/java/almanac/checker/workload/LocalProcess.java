package almanac.checker.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.checker.record.Json;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http.Reply;
import almanac.client.Almanac;
import almanac.client.AlmanacClientException;
import almanac.client.ClientOptions;
import almanac.client.Enricher;
import almanac.client.EnrichmentPlan;
import almanac.client.LookupOptions;
import almanac.client.Lookups;
import almanac.client.Query;
import almanac.client.Rows;
import almanac.client.TableName;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The program that a {@link LocalClient} runs. It reads its orders and then questions, a line each, and writes the answers in any order. */
final class LocalProcess {
    /** @param keepsTenant whether it asks for all of the tenant's tables, or gets them by its lookups */
    record Orders(String clusterFile, String token, String tenant, String folder, long bytes, boolean keepsTenant) {}

    record Question(long number, String table, List<String> keys, long minVersion) {}

    record Answer(long number, Reply reply) {}

    private final Lookups lookups;
    private final String tenant;
    private final Map<String, Enricher<String>> enrichers = new ConcurrentHashMap<>();

    private LocalProcess(Lookups lookups, String tenant) {
        this.lookups = lookups;
        this.tenant = tenant;
    }

    public static void main(String[] arguments) throws IOException {
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        PrintStream out = new PrintStream(System.out, true, UTF_8);
        Orders orders = Json.MAPPER.readValue(in.readLine(), Orders.class);
        Cluster cluster = Cluster.read(Path.of(orders.clusterFile()));
        try (Almanac almanac = Almanac.connect(
                cluster.nodes().stream().map(Node::url).toList(),
                orders.token(),
                ClientOptions.DEFAULT.withTls(cluster.tls()))) {
            Lookups lookups = almanac.openLookups(
                    LookupOptions.DEFAULT.withLocalBytes(orders.bytes()).withLocalFolder(Path.of(orders.folder())));
            if (orders.keepsTenant()) {
                lookups.keepLocal(orders.tenant());
            }
            LocalProcess process = new LocalProcess(lookups, orders.tenant());
            in.lines()
                    .map(line -> Json.MAPPER.readValue(line, Question.class))
                    .forEach(question -> Thread.startVirtualThread(() -> out.println(
                            Json.MAPPER.writeValueAsString(new Answer(question.number(), process.answer(question))))));
        }
    }

    private Reply answer(Question question) {
        try {
            List<Rows> enriched = question.minVersion() == 0 && question.number() % 2 == 0 ? enrich(question) : null;
            return replyOf(
                    enriched != null
                            ? enriched
                            : List.of(lookups.get(new Query(
                                    new TableName(tenant, question.table()), question.keys(), question.minVersion()))));
        } catch (AlmanacClientException e) {
            return Reply.thrown(e);
        } catch (RuntimeException bug) {
            return Reply.of(500, Map.of("error", Map.of("code", "internal", "message", bug.toString())));
        }
    }

    /** With an event for each key. Null if they met different versions, which the record has no form for. */
    private @Nullable List<Rows> enrich(Question question) {
        Enricher<String> enricher = enrichers.computeIfAbsent(
                question.table(),
                table -> lookups.enricher(
                        EnrichmentPlan.<String>byTenant(_ -> tenant).lookUp(table, key -> key)));
        List<Rows> answers = new ArrayList<>();
        for (var event : enricher.enrichAll(question.keys())) {
            Rows rows = event.answer(question.table());
            if (rows.failure().isPresent()) {
                throw rows.failure().get();
            }
            answers.add(rows);
        }
        return answers.stream().map(Rows::version).distinct().count() == 1 ? answers : null;
    }

    private static Reply replyOf(List<Rows> answers) {
        List<?> found = answers.stream()
                .flatMap(rows -> IntStream.range(0, rows.size()).mapToObj(rows::row))
                .map(row -> row.orElse(null))
                .toList();
        return Reply.of(
                200,
                Map.of(
                        "version",
                        answers.getFirst().version(),
                        "stale",
                        answers.stream().allMatch(Rows::stale),
                        "local",
                        answers.stream().allMatch(Rows::local),
                        "rows",
                        found));
    }
}
