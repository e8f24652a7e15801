import almanac.client.*;

/**
 * Many clients keep tables local while a command, such as the main job, loads the cluster. Each has a table that all share and twelve of
 * three tenants. Those are edited and replaced, and every answer is checked at its version. Arguments: the URLs, the admin token, the
 * clients, and the command. The last line is the verdict.
 */
static final int TENANTS = 300;

final LongAdder checked = new LongAdder(), local = new LongAdder(), stale = new LongAdder(), wrong = new LongAdder(), writes = new LongAdder();
final Map<String, LongAdder> failures = new ConcurrentHashMap<>();
final long startNanos = System.nanoTime();
volatile boolean isRunning = true;

/** Every value names its table and key. An empty one stands for a deleted row. */
final class Model {
    final Table table;
    final List<NavigableMap<Long, String>> rows;
    volatile long version;

    Model(Table table, int keys) {
        this.table = table;
        this.rows = Stream.<NavigableMap<Long, String>>generate(ConcurrentSkipListMap::new).limit(keys).toList();
        replace();
    }

    String value(int key) {
        return table.name() + ":" + key + ":" + version;
    }

    synchronized void replace() {
        List<String> values = IntStream.range(0, rows.size()).mapToObj(this::value).toList();
        String csv = IntStream.range(0, rows.size()).mapToObj(key -> key + "," + values.get(key) + "\n").collect(Collectors.joining("", "id,value\n", ""));
        long next = table.replace(Csv.of(csv), UploadOptions.DEFAULT.overwriteEdits(true)).version();
        IntStream.range(0, rows.size()).forEach(key -> rows.get(key).put(next, values.get(key)));
        version = next;
    }

    synchronized void write(RandomGenerator random) {
        int key = random.nextInt(20), kind = random.nextInt(200);
        if (kind == 0) {
            replace();
        } else {
            String value = kind < 20 ? "" : value(key);
            long next = (kind < 20 ? table.delete("" + key) : table.put("" + key, Map.of("value", value))).version();
            rows.get(key).put(next, value);
            version = next;
        }
        writes.increment();
    }

    /** Returns the answer's version, or 0 if there is none. */
    long check(Lookups lookups, int[] keys) {
        Rows found;
        try {
            found = lookups.get(table.name(), IntStream.of(keys).mapToObj(String::valueOf).toArray(String[]::new));
        } catch (AlmanacClientException failure) {
            failures.computeIfAbsent(failure.code(), _ -> new LongAdder()).increment();
            return 0;
        }
        if (found.version() > version) {
            synchronized (this) {} // The write that made it may not have returned yet.
        }
        for (int at = 0; at < keys.length; at++) {
            var expected = rows.get(keys[at]).floorEntry(found.version());
            String value = found.found(at) ? found.value(at, "value") : "";
            if (expected == null || !expected.getValue().equals(value)) {
                report(table.name() + " at " + found.version() + " gave " + value + " for " + expected);
            }
        }
        checked.add(keys.length);
        local.add(found.local() ? keys.length : 0);
        stale.add(found.stale() ? keys.length : 0);
        return found.version();
    }
}

record Client(Lookups lookups, List<Model> tables, long[] versions) {}

void main(String[] arguments) throws Exception {
    // A write without an outcome would leave the model in doubt, so any error ends the program.
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> {
        error.printStackTrace();
        ProcessHandle.current().children().forEach(ProcessHandle::destroy);
        end("FAILED with " + error, 3);
    });
    Almanac admin = Almanac.connect(arguments[0], arguments[1]);
    IntStream.rangeClosed(0, TENANTS).forEach(tenant -> admin.createTenant("crowd" + tenant));
    Model shared = new Model(admin.table("crowd" + TENANTS, "shared"), 10_000);
    List<Model> small = IntStream.range(0, 4 * TENANTS).parallel().mapToObj(at -> new Model(admin.table("crowd" + at / 4, "t" + at % 4), 100)).toList();
    say("the tables are made");
    // Each of these ends with a node's next word that the client is current, so they are awaited together.
    List<CompletableFuture<Void>> loads = new ArrayList<>();
    List<Client> clients = IntStream.range(0, Integer.parseInt(arguments[2])).mapToObj(number -> {
        Lookups lookups = Almanac.connect(arguments[0], arguments[1]).openLookups(LookupOptions.LOCAL.withThreads(1));
        List<Model> tables = Stream.concat(Stream.of(shared), small.stream().skip(12 * number % small.size()).limit(12)).toList();
        tables.stream().map(model -> model.table.name().tenant()).distinct().forEach(tenant -> loads.add(lookups.keepLocal(tenant)));
        return new Client(lookups, tables, new long[tables.size()]);
    }).toList();
    loads.forEach(CompletableFuture::join);
    say(clients.size() + " clients have their tables");
    List<Thread> writers = List.of(repeat(100, shared::write), repeat(10, random -> small.get(random.nextInt(small.size())).write(random)));
    Thread reader = repeat(100, random -> clients.forEach(client -> {
        int table = random.nextInt(client.tables.size());
        long version = client.tables.get(table).check(client.lookups, random.ints(10, 0, 30).toArray());
        if (version > 0 && version < client.versions[table]) {
            report(client.tables.get(table).table.name() + " went back to " + version);
        }
        client.versions[table] = Math.max(version, client.versions[table]);
    }));
    int exit = new ProcessBuilder(List.of(arguments).subList(3, arguments.length)).inheritIO().start().waitFor();
    say("the command has ended with " + exit);
    isRunning = false;
    for (Thread thread : List.of(writers.get(0), writers.get(1), reader)) {
        thread.join();
    }
    say("meanwhile " + takeCounts());
    // A local table may answer from 5 s ago.
    Thread.sleep(6000);
    clients.parallelStream().forEach(client -> client.tables.forEach(model -> {
        if (model.check(client.lookups, IntStream.range(0, model.rows.size()).toArray()) != model.version) {
            report(model.table.name() + " never reached " + model.version);
        }
    }));
    end(wrong.sum() > 0 ? "WRONG" : "RIGHT", exit);
}

void end(String verdict, int exit) {
    say("then " + takeCounts());
    say("%s, with %s wrong after %s writes, and failed lookups %s".formatted(verdict, wrong, writes, failures));
    System.exit(wrong.sum() > 0 ? 1 : exit);
}

String takeCounts() {
    return "%d answers (%d local, %d stale)".formatted(checked.sumThenReset(), local.sumThenReset(), stale.sumThenReset());
}

void say(String text) {
    IO.println("followers at %d s: %s".formatted((System.nanoTime() - startNanos) / 1_000_000_000, text));
}

void report(String finding) {
    wrong.increment();
    if (wrong.sum() <= 10) {
        IO.println("WRONG: " + finding);
    }
}

Thread repeat(long pauseMillis, Consumer<RandomGenerator> step) {
    return Thread.ofPlatform().start(() -> {
        for (Random random = new Random(); isRunning; LockSupport.parkNanos(pauseMillis * 1_000_000)) {
            step.accept(random);
        }
    });
}
