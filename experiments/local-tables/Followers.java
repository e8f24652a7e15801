import almanac.client.*;

/**
 * Many clients keep tables local while a command, such as the main job, loads the cluster. Each has a table that all share and twelve of
 * three tenants. Those are edited and replaced, and every answer is checked at its version. Arguments: the URLs, the admin token, the
 * clients, and the command.
 */
static final int TENANTS = 300;

final LongAdder checked = new LongAdder(), local = new LongAdder(), stale = new LongAdder(), wrong = new LongAdder(), writes = new LongAdder();
final Map<String, LongAdder> failures = new ConcurrentHashMap<>();
volatile boolean isWriting = true, isReading = true;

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
    Almanac admin = Almanac.connect(arguments[0], arguments[1]);
    IntStream.rangeClosed(0, TENANTS).forEach(tenant -> admin.createTenant("crowd" + tenant));
    Model shared = new Model(admin.table("crowd" + TENANTS, "shared"), 10_000);
    List<Model> small = IntStream.range(0, 4 * TENANTS).parallel().mapToObj(at -> new Model(admin.table("crowd" + at / 4, "t" + at % 4), 100)).toList();
    List<Client> clients = IntStream.range(0, Integer.parseInt(arguments[2])).mapToObj(number -> {
        Lookups lookups = Almanac.connect(arguments[0], arguments[1]).openLookups(LookupOptions.LOCAL.withThreads(1));
        List<Model> tables = Stream.concat(Stream.of(shared), small.stream().skip(12 * number % small.size()).limit(12)).toList();
        tables.stream().map(model -> model.table.name().tenant()).distinct().forEach(tenant -> lookups.keepLocal(tenant).join());
        return new Client(lookups, tables, new long[tables.size()]);
    }).toList();
    List<Thread> writers = List.of(repeat(() -> isWriting, 100, shared::write),
            repeat(() -> isWriting, 10, random -> small.get(random.nextInt(small.size())).write(random)));
    Thread reader = repeat(() -> isReading, 100, random -> clients.forEach(client -> {
        int table = random.nextInt(client.tables.size());
        long version = client.tables.get(table).check(client.lookups, random.ints(10, 0, 30).toArray());
        if (version > 0 && version < client.versions[table]) {
            report(client.tables.get(table).table.name() + " went back to " + version);
        }
        client.versions[table] = Math.max(version, client.versions[table]);
    }));
    int exit = new ProcessBuilder(List.of(arguments).subList(3, arguments.length)).inheritIO().start().waitFor();
    isWriting = isReading = false;
    for (Thread thread : List.of(writers.get(0), writers.get(1), reader)) {
        thread.join();
    }
    Thread.sleep(6000);
    clients.forEach(client -> client.tables.forEach(model -> {
        if (model.check(client.lookups, IntStream.range(0, model.rows.size()).toArray()) != model.version) {
            report(model.table.name() + " never reached " + model.version);
        }
    }));
    IO.println("followers: %d clients, %s writes, %s answers (%s local, %s stale), %s wrong, failures %s"
            .formatted(clients.size(), writes, checked, local, stale, wrong, failures));
    System.exit(wrong.sum() > 0 ? 1 : exit);
}

void report(String finding) {
    wrong.increment();
    if (wrong.sum() <= 10) {
        IO.println("WRONG: " + finding);
    }
}

/** A write without an outcome would leave the model in doubt, so any error ends the program. */
Thread repeat(BooleanSupplier goesOn, long pauseMillis, Consumer<RandomGenerator> step) {
    return Thread.ofPlatform().uncaughtExceptionHandler((_, error) -> {
        error.printStackTrace();
        ProcessHandle.current().children().forEach(ProcessHandle::destroy);
        System.exit(3);
    }).start(() -> {
        for (Random random = new Random(); goesOn.getAsBoolean(); LockSupport.parkNanos(pauseMillis * 1_000_000)) {
            step.accept(random);
        }
    });
}
