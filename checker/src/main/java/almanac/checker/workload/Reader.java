package almanac.checker.workload;

import almanac.checker.record.DataFile;
import almanac.checker.record.Digest;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Json;
import almanac.checker.record.Keying;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Lookup;
import almanac.checker.record.Request.Route;
import almanac.checker.record.Request.Scan;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http.Message;
import almanac.checker.workload.Http.Reply;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Reads a table in every way that the API offers. */
final class Reader {
    static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(20);

    private final Session session;
    private final Library library;
    private final WatchedClient local;

    Reader(Session session, Library library, WatchedClient local) {
        this.local = local;
        this.session = session;
        this.library = library;
    }

    /** @param early whether it may ask for a version that is yet to come */
    static Lookup anyLookup(RandomGenerator random, Session session, Route route, boolean early) {
        List<String> keys = new ArrayList<>(List.of(Editor.anyKey(random)));
        for (int more = route == Route.ROW ? 0 : random.nextInt(random.nextInt(100) == 0 ? 300 : 8); more > 0; more--) {
            keys.add(more % 3 == 0 ? DataFile.key(random.nextInt(session.profile.fileSpan())) : Editor.anyKey(random));
        }
        long minVersion = switch (random.nextInt(20)) {
            case 0 -> session.newestVersion() + (early ? 1 : 0);
            case 1, 2, 3, 4, 5, 6 -> session.newestVersion();
            default -> 0;
        };
        return new Lookup(keys, minVersion, route);
    }

    void lookup(RandomGenerator random) {
        Route route = Session.pick(
                random, List.of(Route.ROW, Route.KEYS, Route.CLIENT_HTTP, Route.CLIENT_RESP, Route.CLIENT_LOCAL));
        Node node = random.nextBoolean()
                ? Session.pick(random, session.cluster().withRole("serve"))
                : session.anyNode(random);
        lookup(node, Step.READ, anyLookup(random, session, route, true));
    }

    Call lookup(Node node, Step step, Lookup lookup) {
        return session.call(node, "", step, lookup, _ -> switch (lookup.route()) {
            case ROW -> {
                String path =
                        session.rowPath(session.keying().asked(lookup.keys()).getFirst()) + "?min_version="
                                + lookup.minVersion();
                yield session.http.send(node, Message.of("GET", path), LOOKUP_TIMEOUT);
            }
            case KEYS -> {
                Map<String, Object> body =
                        Map.of("keys", session.keying().asked(lookup.keys()), "min_version", lookup.minVersion());
                yield session.http.send(node, Message.of("POST", session.path() + "/lookup", body), LOOKUP_TIMEOUT);
            }
            case CLIENT_HTTP -> library.lookupOverHttp(lookup);
            case CLIENT_RESP -> library.lookupOverResp(lookup);
            case CLIENT_LOCAL ->
                local.lookUp(session.profile.table(), session.keying().asked(lookup.keys()), lookup.minVersion());
            case TABLES, RESP -> throw new IllegalArgumentException("That route takes batches: " + lookup);
        });
    }

    void scan(RandomGenerator random) {
        Long version = random.nextBoolean() ? null : Math.max(1, session.newestVersion() - random.nextInt(300));
        boolean paged = version == null && !session.profile.stages() && random.nextBoolean();
        Scan scan = new Scan(version, paged);
        if (!paged && random.nextInt(4) == 0) {
            session.call(session.anyNode(random), "", Step.READ, scan, _ -> library.export(version));
        } else {
            scan(session.anyNode(random), Step.READ, scan);
        }
    }

    Call scan(Node node, Step step, Scan scan) {
        Message export = Message.of(
                "GET", session.path() + "/export" + (scan.version() == null ? "" : "?version=" + scan.version()));
        return session.call(
                node,
                "",
                step,
                scan,
                _ -> scan.paged() ? pages(node) : session.http.send(node, export, SCAN_TIMEOUT, Reader::exported));
    }

    static Reply exported(HttpResponse<String> response) {
        if (response.statusCode() != 200) {
            return Http.json(response);
        }
        return exported(response.headers().firstValueAsLong("Almanac-Version").orElse(-1), response.body());
    }

    /** The workload's cells need no quotes, so a line splits at its commas. */
    static Reply exported(long version, String csv) {
        Digest digest = Digest.EMPTY;
        List<String> lines = csv.lines().toList();
        for (int line = 1; line < lines.size(); line++) {
            String[] header = lines.getFirst().split(",");
            String[] cells = lines.get(line).split(",", -1);
            Map<String, String> row = new HashMap<>();
            for (int i = 0; i < cells.length; i++) {
                row.put(i < header.length ? header[i] : "", cells[i]);
            }
            digest = digest.plus(Keying.read(row));
        }
        return Reply.of(200, Map.of("version", version, "digest", digest));
    }

    private Reply pages(Node node) {
        List<JsonNode> pages = new ArrayList<>();
        Reply last = Listings.pages(session, node, "/rows?limit=1000", Integer.MAX_VALUE, pages);
        if (last.status() != 200) {
            return last;
        }
        Digest digest = Digest.EMPTY;
        for (JsonNode page : pages) {
            for (JsonNode row : page.path("rows")) {
                digest = digest.plus(Json.row(row));
            }
        }
        boolean oneVersion =
                pages.stream().map(page -> page.path("version")).distinct().count() == 1;
        return Reply.of(200, Map.of("version", oneVersion ? last.json().path("version") : -1, "digest", digest));
    }

    Call info(RandomGenerator random, Step step) {
        Message message = Message.of("GET", session.path());
        return session.call(session.anyNode(random), "", step, new Request.Info(), message, LOOKUP_TIMEOUT);
    }
}
