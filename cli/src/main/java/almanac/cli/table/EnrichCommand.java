package almanac.cli.table;

import almanac.cli.terminal.ClientCommand;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.client.Almanac;
import almanac.client.AlmanacClientException;
import almanac.client.Enriched;
import almanac.client.Enricher;
import almanac.client.LookupOptions;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies JSON Lines from standard input to standard output, and adds rows to each event. */
@Command(
        name = "enrich",
        description = {
            "Add tables' rows to the JSON Lines on standard input.",
            "For each lookup an event gets NAME_version and NAME_row, with NAME_stale if that applies, or else NAME_error."
                    + " They replace any fields of those names. Other lines pass unchanged. Tables are kept in the process, so that it goes on through an outage."
        },
        footer = {
            "  almanac enrich hosts=host < events.jsonl",
            "  almanac enrich hosts=host teams=hosts_row.team from:shared/networks=source.ip ports=protocol,port"
        })
public final class EnrichCommand extends ClientCommand {
    private static final int OUTPUT_BYTES = 64 << 10;

    @Parameters(
            arity = "1..*",
            paramLabel = "[NAME:]TABLE=FIELD",
            description =
                    "A lookup in the event's tenant's TABLE, or in TENANT/TABLE. FIELD holds the key, and may be in an"
                            + " earlier lookup's row. Dots go into objects, and commas join the cells of a key. NAME is the table's"
                            + " by default.")
    List<String> lookups = List.of();

    @Option(names = "--tenant", paramLabel = "NAME", description = "The tenant of all events.")
    @Nullable
    String tenant;

    @Option(names = "--tenant-field", paramLabel = "FIELD", description = "Names each event's tenant. Default: tenant.")
    @Nullable
    String tenantField;

    @Option(
            names = "--local-megabytes",
            paramLabel = "N",
            description = "Memory for tables in the process. Default: a quarter of Java's heap.")
    @Nullable
    Integer localMegabytes;

    @Option(
            names = "--local-dir",
            paramLabel = "DIR",
            description = "Also keep them in this folder, for a start during an outage.")
    @Nullable
    Path localFolder;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long events wait for a silent cluster before they pass with an error. Default: 10.")
    int waitSeconds = 10;

    private final Map<String, Long> failures = new TreeMap<>();
    private long lineNumber;
    private long otherLines;
    private long firstOtherLine;

    @Override
    protected Exit run(Almanac almanac) throws IOException {
        if (tenant != null && tenantField != null) {
            throw new Failure(Exit.USAGE, "give --tenant or --tenant-field, but not both");
        }
        EventLookups plan = new EventLookups(lookups, tenant, tenantField == null ? "tenant" : tenantField);
        Enricher<EventLine> enricher = almanac.openLookups(options()).enricher(plan.plan());
        LineBatches in = new LineBatches(new FileInputStream(FileDescriptor.in));
        OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), OUTPUT_BYTES);
        for (List<byte[]> batch = in.next(); !batch.isEmpty(); batch = in.next()) {
            List<EventLine> lines = batch.stream().map(plan::read).toList();
            Iterator<Enriched<EventLine>> events = enricher.enrichAll(
                            lines.stream().filter(EventLine::isEvent).toList())
                    .iterator();
            try {
                for (EventLine line : lines) {
                    count(line);
                    line.write(line.isEvent() ? plan.fieldsFor(checked(plan, events.next())) : Map.of(), out);
                }
            } finally {
                out.flush();
            }
        }
        failures.forEach((code, count) -> System.err.println(
                "almanac: " + count + (count == 1 ? " event" : " events") + " passed with the error " + code));
        if (otherLines > 0) {
            System.err.println("almanac: " + otherLines + (otherLines == 1 ? " line" : " lines")
                    + " passed unchanged, for not being one JSON object in UTF-8. The first is line " + firstOtherLine);
        }
        return Exit.OK;
    }

    private void count(EventLine line) {
        lineNumber++;
        if (!line.isEvent() && !line.isBlank() && otherLines++ == 0) {
            firstOtherLine = lineNumber;
        }
    }

    /** A token that doesn't work would fail every later event too. */
    private Enriched<EventLine> checked(EventLookups plan, Enriched<EventLine> event) {
        AlmanacClientException failure = event.failure().orElse(null);
        if (failure != null && failure.code().equals("unauthorized")) {
            throw failure;
        }
        String code = plan.failureOf(event);
        if (code != null) {
            failures.merge(code, 1L, Long::sum);
        }
        return event;
    }

    private LookupOptions options() {
        long mostMegabytes = Runtime.getRuntime().maxMemory() / 2 >> 20;
        if (localMegabytes != null && (localMegabytes < 0 || localMegabytes > mostMegabytes)) {
            throw new Failure(
                    Exit.USAGE,
                    "--local-megabytes must be from 0 to " + mostMegabytes
                            + ", which is half of Java's heap. For more, put -Xmx into ALMANAC_CLI_JAVA_OPTIONS");
        }
        if (waitSeconds < 1) {
            throw new Failure(Exit.USAGE, "--wait must be at least 1");
        }
        LookupOptions options = LookupOptions.LOCAL.withDeadline(Duration.ofSeconds(waitSeconds));
        options = localMegabytes == null ? options : options.withLocalBytes((long) localMegabytes << 20);
        return localFolder == null ? options : options.withLocalFolder(localFolder);
    }
}
