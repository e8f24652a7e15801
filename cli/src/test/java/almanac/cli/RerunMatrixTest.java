package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation.Result;
import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.ColumnChange;
import almanac.client.Csv;
import almanac.client.Outcome;
import almanac.client.Table;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code almanac upload} stops at each point, a colleague writes, and the command runs again with the same, reordered or other bytes.
 * Only the same bytes carry the first run on. Any other run is a new upload, or saves nothing and exits with 8.
 *
 * <p>A case costs two processes, so every eleventh is played. {@code -Dmatrix=all} plays them all.
 */
@Order(SharedCluster.LAST)
@ExtendWith(SharedCluster.Resolver.class)
class RerunMatrixTest {
    private enum Way {
        FILE("%s"),
        MERGED_FILE("%s --merge"),
        MERGED_FILE_OF_ANOTHER_NAME("%s --merge"),
        COMMAND("--from 'cat %s'"),
        MERGED_COMMAND("--from 'cat %s' --merge"),
        MERGED_COMMAND_IN_ONE_REQUEST("--from 'cat %s' --merge --format jsonl"),
        OVERWRITING_PIPE("- --whole --overwrite-edits < <(cat %s)");

        final String arguments;

        Way(String arguments) {
            this.arguments = arguments;
        }

        boolean merges() {
            return arguments.contains("--merge");
        }

        boolean isOfCommand() {
            return arguments.contains("--from");
        }

        boolean isInParts() {
            return this == COMMAND || this == MERGED_COMMAND || this == OVERWRITING_PIPE;
        }
    }

    private enum Stop {
        BEFORE_ITS_BASE,
        MID_BODY,
        BEFORE_ITS_COMMIT,
        AFTER_ITS_COMMIT;

        CutLink link(URI node, Way way) throws IOException {
            String commit = "POST \\S+/(replace|merge|commit)(?!\\S*same_as)";
            return switch (this) {
                case BEFORE_ITS_BASE -> new CutLink(node, "POST ", CutLink.Point.BEFORE_REQUEST);
                case MID_BODY ->
                    new CutLink(node, way.isInParts() ? "PUT \\S+/parts/" : commit, CutLink.Point.MID_REQUEST);
                case BEFORE_ITS_COMMIT -> new CutLink(node, commit, CutLink.Point.BEFORE_REQUEST);
                case AFTER_ITS_COMMIT -> new CutLink(node, commit, CutLink.Point.BEFORE_REPLY);
            };
        }
    }

    private enum Bytes {
        SAME(List.of(row("k1", "5\" a", "b1"), row("k2", "a2", "b2"))),
        REORDERED(SAME.rows.reversed()),
        OTHER(List.of(row("k1", "a3", "b3"), row("k2", "a4", "b4")));

        @SuppressWarnings("ImmutableEnumChecker")
        final List<Map<String, String>> rows;

        Bytes(List<Map<String, String>> rows) {
            this.rows = rows;
        }

        String text(Way way) {
            boolean isJson = way == Way.MERGED_COMMAND_IN_ONE_REQUEST;
            return rows.stream()
                    .map(row -> (isJson ? "{\"sku\":\"%s\",\"a\":\"%s\",\"b\":\"%s\"}\n" : "%s,%s,%s\n")
                            .formatted(
                                    row.get("sku"), row.get("a").replace("\"", isJson ? "\\\"" : "\""), row.get("b")))
                    .collect(Collectors.joining("", isJson ? "" : "sku,a,b\n", ""));
        }

        Map<String, String> of(String key) {
            return rows.stream()
                    .filter(row -> key.equals(row.get("sku")))
                    .findAny()
                    .orElseThrow();
        }
    }

    /** What the colleague does between the runs. */
    private enum Between {
        NOTHING,
        EDIT,
        MERGE,
        MERGE_AND_PURGE,
        SWAP_OF_NAMES;

        void applyTo(Table table) throws Exception {
            switch (this) {
                case NOTHING -> {}
                case EDIT -> table.put("k1", COLLEAGUES);
                case MERGE -> table.merge(Csv.of("sku,a,b\nk1,later,later\n"));
                case MERGE_AND_PURGE -> {
                    MERGE.applyTo(table);
                    Installation.await("the table is purged", () -> isPurged(table));
                }
                case SWAP_OF_NAMES ->
                    table.changeColumns(ColumnChange.NONE.rename("a", "b").rename("b", "a"));
            }
        }
    }

    /** An open replace holds a purge up, so the colleague aborts it. */
    private static boolean isPurged(Table table) {
        table.uploads().stream()
                .filter(upload ->
                        upload.state().equals("open") && upload.action().equals(Optional.of("replace")))
                .forEach(upload -> {
                    var _ = Outcome.of(table.upload(upload.id())::abort);
                });
        return Outcome.of(table::purge) instanceof Outcome.Committed;
    }

    private record Case(Way way, Stop stop, Bytes bytes, Between between) {
        boolean isSaved() {
            return stop == Stop.AFTER_ITS_COMMIT;
        }

        /** A run knows its bytes once it has read them all, and parts are sent while a pipe is read. */
        boolean isRetry() {
            return bytes == Bytes.SAME && stop != Stop.BEFORE_ITS_BASE && !(stop == Stop.MID_BODY && way.isInParts());
        }

        Exit exit() {
            boolean isFollowed = between != Between.NOTHING && (between != Between.EDIT || way == Way.OVERWRITING_PIPE);
            if (!isRetry()) {
                boolean mayErase = way == Way.OVERWRITING_PIPE || (isSaved() && way.isOfCommand() && way.merges());
                return isFollowed && mayErase ? Exit.OUTCOME_UNKNOWN : Exit.OK;
            }
            if (isFollowed && way == Way.MERGED_FILE_OF_ANOTHER_NAME) {
                return Exit.OUTCOME_UNKNOWN;
            }
            if (!isSaved() && between == Between.MERGE_AND_PURGE && !way.merges()) {
                return Exit.REFUSED;
            }
            return !isSaved() && between == Between.SWAP_OF_NAMES && !way.isInParts() ? Exit.CONFLICT : Exit.OK;
        }

        /** Once the second run has committed. A retry's cells follow their columns, and a new merge is the latest. */
        Map<String, String> rowOf(String key) {
            Map<String, String> sent = bytes.of(key);
            return switch (between) {
                case NOTHING -> sent;
                case SWAP_OF_NAMES ->
                    isRetry() ? row(key, sent.getOrDefault("b", ""), sent.getOrDefault("a", "")) : sent;
                case EDIT -> key.equals("k1") ? COLLEAGUES : sent;
                case MERGE, MERGE_AND_PURGE -> key.equals("k1") && (isRetry() || !way.merges()) ? COLLEAGUES : sent;
            };
        }
    }

    private static final Map<String, String> COLLEAGUES = row("k1", "later", "later");
    private static final List<String> KEYS = List.of("k1", "k2");

    private final SharedCluster cluster;
    private final Path state;

    RerunMatrixTest(SharedCluster cluster, @TempDir Path state) {
        this.cluster = cluster;
        this.state = state;
    }

    @TestFactory
    List<DynamicTest> aRerunErasesNothingAndDropsNothing() {
        List<Case> all = new ArrayList<>();
        for (Way way : Way.values()) {
            for (Stop stop : Stop.values()) {
                for (Bytes bytes : Bytes.values()) {
                    for (Between between : Between.values()) {
                        all.add(new Case(way, stop, bytes, between));
                    }
                }
            }
        }
        int step = "all".equals(System.getProperty("matrix")) ? 1 : 11;
        List<Case> cases = IntStream.range(0, all.size())
                .filter(at -> at % step == 0)
                .mapToObj(all::get)
                .toList();
        try (Almanac colleague = cluster.client()) {
            colleague.createTenant("reruns");
            return SideBySide.play(
                    cases,
                    Math.min(8, Runtime.getRuntime().availableProcessors()),
                    Case::toString,
                    test -> play(test, colleague.table("reruns", "t" + all.indexOf(test))));
        }
    }

    private void play(Case test, Table table) throws Exception {
        table.replace(Csv.of("sku,a,b\nk1,old-a,old-b\nk2,old-a,old-b\n"));
        String file = table.name().toString().replace('/', '-');
        try (CutLink link =
                test.stop.link(cluster.nodes().config().node("build-1").url(), test.way)) {
            assertThat(upload(table, test.way, file, Bytes.SAME, " --token-file data/admin.token --url " + link.url())
                            .exit())
                    .isIn(test.isSaved() ? List.of(8) : List.of(7, 8));
            assertThat(link.isCut()).isTrue();
        }
        Installation.await(
                "the commit has landed", () -> !test.isSaved() || table.info().version() == 2);
        test.between.applyTo(table);
        long before = table.info().version();

        String again = test.way == Way.MERGED_FILE_OF_ANOTHER_NAME ? file + "-next" : file;
        Result second = upload(table, test.way, again, test.bytes, "").expect(test.exit());

        if (test.exit() != Exit.OK || (test.isRetry() && test.isSaved())) {
            assertThat(table.info().version()).isEqualTo(before);
            assertThat(test.exit() != Exit.OK
                            || second.json().required("version").asLong() == 2)
                    .isTrue();
        } else {
            assertThat(table.info().version()).isEqualTo(before + 1);
            assertThat(table.rowsAt(before + 1, KEYS))
                    .isEqualTo(KEYS.stream().map(test::rowOf).map(Optional::of).toList());
        }
    }

    private Result upload(Table table, Way way, String file, Bytes bytes, String more) throws Exception {
        cluster.almanac().write(file, bytes.text(way));
        return cluster.almanac()
                .start(
                        Map.of("XDG_STATE_HOME", state.toString()),
                        "upload " + table.name() + " " + way.arguments.replace("%s", file) + " --json" + more)
                .finish();
    }

    private static Map<String, String> row(String key, String a, String b) {
        return Map.of("sku", key, "a", a, "b", b);
    }
}
