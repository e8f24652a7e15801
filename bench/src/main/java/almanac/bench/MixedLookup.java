package almanac.bench;

import java.util.Arrays;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/**
 * One request to one copy, each of whose keys is of a table that was drawn for it, as in a batch of log events.
 *
 * @param parts each has one key
 */
record MixedLookup(Lookup[] parts, Lookup.Listener listener) {
    static final int KEYS = 256;

    static MixedLookup draw(
            Model model,
            int copy,
            int keys,
            RandomGenerator random,
            ToIntFunction<RandomGenerator> tables,
            Lookup.Listener listener) {
        Lookup[] parts = new Lookup[keys];
        Lookup.Listener afterAll = Lookup.Listener.afterAll(keys, listener);
        int[] drawn = new int[keys];
        Arrays.setAll(drawn, _ -> tables.applyAsInt(random));
        model.loadToAsk(drawn, copy);
        for (int part = 0; part < keys; part++) {
            int table = drawn[part];
            int[] key = {model.dataset.keyToLookUp(table, random)};
            parts[part] = new Lookup(table, copy, key, 0, model.seenVersion(table, copy), afterAll);
        }
        return new MixedLookup(parts, listener);
    }
}
