package almanac.cli.crosstalk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.LocalReads;
import almanac.client.Export;
import almanac.client.LookupOptions;
import almanac.client.Lookups;
import almanac.client.Query;
import almanac.client.Rows;
import almanac.client.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The ways of talking to a node. Each is over in a moment, so connections keep coming and going, and checks every reply. */
enum Conversation {
    SINGLE(3) {
        @Override
        void have(Tenant tenant, RandomGenerator random) throws Exception {
            try (Resp resp = tenant.connect()) {
                for (int left = random.nextInt(500); left > 0; left--) {
                    RespReads read = RespReads.any(tenant, random);
                    read.check().accept(resp.call(read.command()));
                }
            }
        }
    },

    /** It hangs up on the last replies. */
    PIPELINED(4) {
        @Override
        void have(Tenant tenant, RandomGenerator random) throws Exception {
            try (Resp resp = tenant.connect()) {
                for (int left = random.nextInt(30); left >= 0; left--) {
                    List<RespReads> reads = Stream.generate(() -> RespReads.any(tenant, random))
                            .limit(random.nextInt(1, 100))
                            .toList();
                    reads.forEach(read -> resp.add(read.command()));
                    resp.flush();
                    reads.stream()
                            .limit(left == 0 ? 1 : reads.size())
                            .forEach(read -> read.check().accept(resp.next()));
                }
            }
        }
    },

    /** It reads first, since a connection keeps some of its state when it moves to the followers' thread. */
    FOLLOW(3) {
        @Override
        void have(Tenant tenant, RandomGenerator random) throws Exception {
            try (Resp resp = tenant.connect()) {
                RespReads read = RespReads.any(tenant, random);
                read.check().accept(resp.call(read.command()));
                String table = tenant.anyTable(random).toString();
                resp.add(List.of("FOLLOW", table, "0"));
                for (int left = random.nextInt(1, 500); left > 0; left--) {
                    boolean pings = random.nextBoolean();
                    resp.add(List.of(pings ? "PING" : "FOLLOWINFO"));
                    resp.flush();
                    assertThat(nextReply(resp, table)).isEqualTo(pings ? "PONG" : "info");
                }
            }
        }
    },

    BATCH(2) {
        @Override
        void have(Tenant tenant, RandomGenerator random) {
            try (Lookups lookups = tenant.client().openLookups(LookupOptions.DEFAULT)) {
                lookUp(lookups, tenant, random);
            }
        }
    },

    LOCAL_TABLES(2) {
        @Override
        void have(Tenant tenant, RandomGenerator random) throws Exception {
            try (Lookups lookups = tenant.client().openLookups(LocalReads.LOCAL)) {
                var _ = lookups.keepLocal(tenant.name());
                for (String table : Tenant.TABLES) {
                    LocalReads.awaitLocal(lookups, new TableName(tenant.name(), table), 1, "k0");
                }
                lookUp(lookups, tenant, random);
            }
        }
    },

    HTTP(2) {
        @Override
        void have(Tenant tenant, RandomGenerator random) {
            TableName table = tenant.anyTable(random);
            List<String> keys = RespReads.keys(random);
            List<Optional<Map<String, String>>> rows =
                    tenant.client().table(table).lookup(keys).rows();
            assertThat(rows).hasSameSizeAs(keys);
            for (int index = 0; index < keys.size(); index++) {
                Proofs.checkRow(table, keys.get(index), rows.get(index).orElse(null));
            }
            String key = Proofs.anyKey(random);
            Proofs.checkRow(
                    table, key, tenant.client().table(table).get(key).row().orElse(null));
        }
    },

    EXPORT(1) {
        @Override
        void have(Tenant tenant, RandomGenerator random) throws Exception {
            TableName table = tenant.anyTable(random);
            try (Export export = tenant.client().table(table).export()) {
                List<String[]> rows = new String(export.csv().readAllBytes(), UTF_8)
                        .lines()
                        .skip(1)
                        .map(line -> line.split(",", 2))
                        .toList();
                rows.forEach(row -> Proofs.check(table, row[0], row[1]));
                assertThat(rows.stream().map(row -> row[0]))
                        .hasSize(Proofs.ROWS)
                        .doesNotHaveDuplicates();
            }
        }
    },

    UPLOAD(2) {
        @Override
        void have(Tenant tenant, RandomGenerator random) {
            var file = Proofs.file(tenant.live(), random.nextInt(1000));
            // Two replaces of one table at once would conflict.
            synchronized (tenant.client()) {
                var table = tenant.client().table(tenant.live());
                var _ = random.nextBoolean() ? table.replace(file) : table.merge(file);
            }
        }
    },

    EDIT(2) {
        @Override
        void have(Tenant tenant, RandomGenerator random) {
            String key = Proofs.anyPresentKey(random);
            Map<String, String> row = Map.of("proof", Proofs.proof(tenant.live(), key, random.nextInt(1000)));
            var table = tenant.client().table(tenant.live());
            long version = (random.nextBoolean() ? table.put(key, row) : table.patch(key, row)).version();
            Proofs.checkRow(tenant.live(), key, table.get(key, version).row().orElse(null));
        }
    };

    /** How many go on at once. */
    final int talkers;

    Conversation(int talkers) {
        this.talkers = talkers;
    }

    abstract void have(Tenant tenant, RandomGenerator random) throws Exception;

    /** Passes over the followed table's frames, which must all be its own. */
    private static Object nextReply(Resp resp, String table) {
        // News of freshness keeps coming, so the socket would never time out.
        long endNanos = System.nanoTime() + Resp.PATIENCE.toNanos();
        while (System.nanoTime() - endNanos < 0) {
            Object reply = resp.next();
            if (!(reply instanceof List<?> frame)) {
                return reply;
            } else if (frame.getFirst().equals("info")) {
                return "info";
            } else if (!frame.getFirst().equals("fresh")) {
                assertThat(frame.get(1)).isEqualTo(table);
            }
        }
        throw new AssertionError("a follower's command got no reply");
    }

    private static void lookUp(Lookups lookups, Tenant tenant, RandomGenerator random) {
        for (int left = random.nextInt(1, 300); left > 0; left--) {
            List<Query> queries = Stream.generate(() -> new Query(tenant.anyTable(random), RespReads.keys(random)))
                    .limit(random.nextInt(1, 10))
                    .toList();
            List<Rows> answers = lookups.getAll(queries);
            for (int index = 0; index < queries.size(); index++) {
                Query query = queries.get(index);
                Rows rows = answers.get(index);
                if (rows.failure().isPresent()) {
                    throw rows.failure().get();
                }
                for (int key = 0; key < query.keys().size(); key++) {
                    Proofs.checkRow(
                            query.table(), query.keys().get(key), rows.row(key).orElse(null));
                }
            }
        }
    }
}
