package almanac.engine.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.TableName;
import almanac.engine.follow.Outlet;
import almanac.engine.follow.Subscriber;
import almanac.engine.tenant.Grant;
import almanac.format.cells.Cells;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import almanac.format.keyed.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A client that follows tables, on one connection at a time. Each version that it is brought to must be the model's, and each word on
 * freshness must be true.
 */
final class Listener {
    /** What it holds of one table. */
    static final class Held {
        long version;
        Schema schema;
        Map<String, List<String>> rows = Map.of();

        /** The model's step when it was last sent the table whole. */
        int wholeAtStep;

        private Schema nextSchema;
        private Map<String, List<String>> nextRows;
        private boolean isWhole;
    }

    /** The kind of each frame but those on freshness, and each refusal. */
    final List<String> heard = new ArrayList<>();

    final Map<String, Held> tables = new TreeMap<>();

    /** The names that it has been sent a state of on this connection, and when each was last said to be current. */
    final Map<String, Long> freshAtMillis = new TreeMap<>();

    /** Those that it follows on this connection. */
    final Set<String> following = new HashSet<>();

    List<String> listed = List.of();
    long rowsSent;
    Consumer<String> tally = _ -> {};

    private final Auditor auditor;
    private final World world;
    private Connection connection;

    Listener(Auditor auditor, World world) {
        this.auditor = auditor;
        this.world = world;
    }

    boolean isConnected() {
        return connection != null && connection.isOpen && connection.life.isAlive();
    }

    void connect(Machine machine, Grant grant) {
        disconnect();
        Connection fresh = new Connection(machine.life);
        fresh.subscriber = machine.followers().subscriber(grant, fresh);
        connection = fresh;
    }

    void disconnect() {
        if (connection != null) {
            connection.isOpen = false;
            connection.subscriber.close();
        }
        connection = null;
        following.clear();
        freshAtMillis.clear();
    }

    void follow(String name) {
        follow(name, Long.MAX_VALUE);
    }

    void follow(String name, long maxBytes) {
        following.add(name);
        freshAtMillis.remove(name);
        connection.subscriber.follow(name, held(name).version, maxBytes);
    }

    void unfollow(String name) {
        connection.subscriber.unfollow(name);
    }

    /** It takes only so many more writes. */
    void read(long writes) {
        connection.room = writes;
        connection.subscriber.resume();
    }

    Held held(String name) {
        return tables.computeIfAbsent(name, _ -> new Held());
    }

    private void hear(List<Object> frame) {
        String kind = text(frame.get(0));
        if (kind.equals("fresh")) {
            checkFreshness(frame);
            return;
        }
        heard.add(kind);
        String name = text(frame.get(1));
        assertThat(following).as("the names that a frame may have").contains(name);
        Held table = held(name);
        switch (kind) {
            case "table" -> begin(table, schemaOf(frame), Map.of(), true);
            case "from" -> {
                assertThat(frame.get(2)).as("where a change begins").isEqualTo(table.version);
                begin(table, table.schema, table.rows, false);
            }
            case "rows", "deleted" -> take(table, (byte[]) frame.get(2), kind.equals("deleted"));
            case "at" -> reach(name, table, (long) frame.get(2));
            case "forget" -> forget(name);
            case "tables" -> {
                listed = texts(frame.get(3));
                freshAtMillis.putIfAbsent(name, 0L);
            }
            case "unfollowed" -> stop(name);
            default -> throw new AssertionError("an unknown frame: " + kind);
        }
    }

    private void refused(String line) {
        heard.add(line);
        String[] words = line.split(" ");
        stop(words[1]);
        if (words[0].equals("TABLE_NOT_FOUND")) {
            forget(words[1]);
        }
    }

    private void stop(String name) {
        following.remove(name);
        freshAtMillis.remove(name);
    }

    private void forget(String name) {
        tally.accept("followed forget");
        tables.remove(name);
        freshAtMillis.remove(name);
    }

    private static void begin(Held table, Schema schema, Map<String, List<String>> rows, boolean isWhole) {
        table.nextSchema = schema;
        table.nextRows = new HashMap<>(rows);
        table.isWhole = isWhole;
    }

    private void take(Held table, byte[] bytes, boolean areDeleted) {
        for (Records records = Records.of(bytes); records.next(); rowsSent++) {
            String key = new String(records.key(), UTF_8);
            List<String> earlier =
                    areDeleted ? table.nextRows.remove(key) : table.nextRows.put(key, Cells.decode(records.value()));
            assertThat(table.isWhole && earlier != null)
                    .as("%s is in a whole table twice", key)
                    .isFalse();
        }
    }

    private void reach(String name, Held table, long version) {
        Ledger ledger = auditor.ledger(TableName.parse(name));
        assertThat(version).as("a follower's version").isGreaterThanOrEqualTo(table.version);
        Model model = ledger.at(version);
        model.checkSchema(table.nextSchema);
        Map<String, Map<String, String>> rows = new TreeMap<>();
        table.nextRows.forEach((key, cells) -> rows.put(key, Model.row(table.nextSchema, cells)));
        assertThat(rows).as("%s as followed to version %d", name, version).isEqualTo(model.rows());
        boolean isOverUpload = model.replacedAt() > table.version;
        tally.accept(table.isWhole ? "followed table" : isOverUpload ? "followed upload" : "followed change");
        table.wholeAtStep = table.isWhole ? ledger.lastStep() : table.wholeAtStep;
        table.version = version;
        table.schema = table.nextSchema;
        table.rows = table.nextRows;
        table.nextRows = null;
        freshAtMillis.putIfAbsent(name, 0L);
    }

    private void checkFreshness(List<Object> frame) {
        Map<String, Long> ages = new HashMap<>();
        for (int index = 3; index < frame.size(); index += 2) {
            ages.put(text(frame.get(index)), (long) frame.get(index + 1));
        }
        for (String name : List.copyOf(freshAtMillis.keySet())) {
            long age = ages.getOrDefault(name, (long) frame.get(2));
            if (age >= 0) {
                // Two clocks round differently.
                checkCurrent(name, world.nowMillis() - age - 1);
                freshAtMillis.put(name, world.nowMillis() - age);
            }
        }
    }

    private void checkCurrent(String name, long millis) {
        if (auditor.hasStopped()) {
            return;
        }
        if (name.endsWith("/*")) {
            for (Ledger ledger : auditor.ledgers()) {
                boolean isListed = listed.contains(ledger.name.table());
                assertThat(!name.startsWith(ledger.name.tenant() + "/")
                                || ledger.since(ledger.stepAt(millis)).anyMatch(table -> table.exists() == isListed))
                        .as("%s is listed: %s", ledger.name, isListed)
                        .isTrue();
            }
            return;
        }
        Ledger ledger = auditor.ledger(TableName.parse(name));
        assertThat(held(name).version)
                .as("%s, which is said to be current", name)
                .isGreaterThanOrEqualTo(ledger.versionAt(millis));
        assertThat(ledger.purgedAtMillis >= millis || held(name).wholeAtStep >= ledger.purgedStep)
                .as("%s has been sent anew since its purge", name)
                .isTrue();
    }

    private static Schema schemaOf(List<Object> frame) {
        List<String> columns = texts(frame.get(5));
        List<String> key = ((List<?>) frame.get(4))
                .stream().map(place -> columns.get(((Long) place).intValue())).toList();
        return Schema.of(columns, key, KeyKind.Match.valueOf(text(frame.get(3)).toUpperCase(Locale.ROOT)));
    }

    private static List<String> texts(Object array) {
        return ((List<?>) array).stream().map(Listener::text).toList();
    }

    private static String text(Object bulk) {
        return new String((byte[]) bulk, UTF_8);
    }

    private static Object next(ByteBuffer in) {
        int start = in.position();
        while (in.get() != '\n') {}
        String line = ISO_8859_1
                .decode(in.slice(start + 1, in.position() - start - 3))
                .toString();
        return switch (in.get(start)) {
            case ':' -> Long.valueOf(line);
            case '$' -> {
                byte[] bulk = new byte[Integer.parseInt(line)];
                in.get(bulk).getShort();
                yield bulk;
            }
            case '*' -> {
                List<Object> items = new ArrayList<>();
                while (items.size() < Integer.parseInt(line)) {
                    items.add(next(in));
                }
                yield items;
            }
            default -> line;
        };
    }

    private final class Connection implements Outlet {
        final Life life;
        Subscriber subscriber;
        long room = Long.MAX_VALUE;
        boolean isOpen = true;

        Connection(Life life) {
            this.life = life;
        }

        @Override
        public boolean isWritable() {
            return room > 0;
        }

        @Override
        @SuppressWarnings("unchecked")
        public void write(byte[] frames) {
            room--;
            for (ByteBuffer in = ByteBuffer.wrap(frames); isOpen && in.hasRemaining(); ) {
                Object frame = next(in);
                if (frame instanceof String refusal) {
                    refused(refusal);
                } else {
                    hear((List<Object>) frame);
                }
            }
        }

        @Override
        public void flush() {}

        @Override
        public void end() {
            isOpen = false;
        }
    }
}
