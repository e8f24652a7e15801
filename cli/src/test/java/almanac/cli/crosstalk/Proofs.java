package almanac.cli.crosstalk;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.Csv;
import almanac.client.TableName;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Rows that name their own tenant, table and key, so that a reply proves itself whatever was written meanwhile. */
final class Proofs {
    /** Every version of every table has the keys below this number, and no others. */
    static final int ROWS = 2000;

    private Proofs() {}

    /** One in ten has no row. */
    static String anyKey(RandomGenerator random) {
        return "k" + random.nextInt(ROWS + ROWS / 9);
    }

    static String anyPresentKey(RandomGenerator random) {
        return "k" + random.nextInt(ROWS);
    }

    static Csv file(TableName table, int writing) {
        StringBuilder csv = new StringBuilder("key,proof\n");
        for (int row = 0; row < ROWS; row++) {
            csv.append("k%d,%s\n".formatted(row, proof(table, "k" + row, writing)));
        }
        return Csv.of(csv.toString());
    }

    /** Most are short, and a few fill several packets. */
    static String proof(TableName table, String key, int writing) {
        String word = table + "/" + key + "#" + writing + ".";
        int mixed = Math.floorMod(word.hashCode() * 0x9e3779b9 >> 8, 1000);
        return word.repeat(mixed == 0 ? 500 : 1 + mixed % 4);
    }

    /** @param found null for no row */
    static void check(TableName table, String key, String found) {
        String expected = Integer.parseInt(key.substring(1)) < ROWS ? proof(table, key, writingOf(found)) : null;
        if (!Objects.equals(found, expected)) {
            assertThat(found).as("the row of %s in %s", key, table).isEqualTo(expected);
        }
    }

    /** @param row null for none */
    static void checkRow(TableName table, String key, Map<String, String> row) {
        check(table, key, row == null ? null : row.get("proof"));
        if (row != null && !key.equals(row.get("key"))) {
            assertThat(row).containsEntry("key", key);
        }
    }

    private static int writingOf(String proof) {
        try {
            return Integer.parseInt(proof, proof.indexOf('#') + 1, proof.indexOf('.'), 10);
        } catch (RuntimeException _) {
            return 0;
        }
    }
}
