package almanac.cli.crosstalk;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** A RESP command of each kind that reads, with the check of its reply. */
record RespReads(List<String> command, Consumer<Object> check) {
    static RespReads any(Tenant tenant, RandomGenerator random) {
        TableName table = tenant.anyTable(random);
        String key = Proofs.anyKey(random);
        String name = table + ":" + key;
        return switch (random.nextInt(8)) {
            case 0 -> mget(tenant, random);
            case 1 -> lookup(table, keys(random));
            case 2 -> new RespReads(List.of("GET", name), reply -> Proofs.check(table, key, proofIn(reply)));
            case 3 ->
                new RespReads(List.of("ECHO", name), reply -> assertThat(reply).isEqualTo(name));
            case 4 ->
                new RespReads(List.of("HGETALL", name), reply -> {
                    List<?> fields = (List<?>) reply;
                    Proofs.check(table, key, fields.isEmpty() ? null : (String) fields.get(3));
                });
            default -> new RespReads(List.of("HGET", name, "proof"), reply -> Proofs.check(table, key, (String) reply));
        };
    }

    static List<String> keys(RandomGenerator random) {
        return Stream.generate(() -> Proofs.anyKey(random))
                .limit(random.nextInt(20) == 0 ? 400 : random.nextInt(1, 10))
                .toList();
    }

    private static RespReads mget(Tenant tenant, RandomGenerator random) {
        List<String> keys = keys(random);
        List<TableName> tables = keys.stream().map(_ -> tenant.anyTable(random)).toList();
        List<String> command = new ArrayList<>(List.of("MGET"));
        for (int index = 0; index < keys.size(); index++) {
            command.add(tables.get(index) + ":" + keys.get(index));
        }
        return new RespReads(command, reply -> {
            List<?> rows = (List<?>) reply;
            assertThat(rows).hasSameSizeAs(keys);
            for (int index = 0; index < keys.size(); index++) {
                Proofs.check(tables.get(index), keys.get(index), proofIn(rows.get(index)));
            }
        });
    }

    private static RespReads lookup(TableName table, List<String> keys) {
        List<String> command = new ArrayList<>(List.of("LOOKUP", table.toString(), "1"));
        command.addAll(keys);
        return new RespReads(command, reply -> {
            List<?> rows = ((List<?>) reply).subList(3, ((List<?>) reply).size());
            assertThat(rows).hasSameSizeAs(keys);
            for (int index = 0; index < keys.size(); index++) {
                List<?> row = (List<?>) rows.get(index);
                Proofs.check(table, keys.get(index), row == null ? null : (String) row.get(1));
            }
        });
    }

    private static String proofIn(Object json) {
        return json == null
                ? null
                : JsonMapper.shared().readTree((String) json).path("proof").asString();
    }
}
