import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;

/** Plays the seeded tests in turn, a seed at a time, until it is stopped. Arguments: the first seed, then CLASS#METHOD[*SEEDS_A_TURN]. */
public class Play {
    public static void main(String[] arguments) throws Exception {
        long seed = Long.parseLong(arguments[0]);
        for (int turn = 0; ; turn++) {
            for (String test : Arrays.copyOfRange(arguments, 1, arguments.length)) {
                String[] words = (test + "*1").split("[#*]");
                Class<?> type = Class.forName("almanac.engine.simulation." + words[0]);
                Method method = Arrays.stream(type.getDeclaredMethods()).filter(each -> each.getName().equals(words[1])).findAny().orElseThrow();
                var constructor = type.getDeclaredConstructor();
                constructor.setAccessible(true);
                method.setAccessible(true);
                Object[] values = Arrays.stream(method.getParameterTypes())
                        .map(Class::getEnumConstants)
                        .map(all -> all[1 + (int) (Math.random() * (all.length - 1))])
                        .toArray();
                for (int left = Integer.parseInt(words[2]); left > 0; left--) {
                    // Some stories choose their kind by the seed's remainder.
                    seed += 1 + (long) (Math.random() * 1000);
                    System.setProperty("seeds", Long.toString(seed));
                    long start = System.nanoTime();
                    String verdict = "passed";
                    try {
                        method.invoke(constructor.newInstance(), values);
                    } catch (InvocationTargetException e) {
                        verdict = "FAILED";
                        e.getCause().printStackTrace(System.out);
                    }
                    System.out.printf("SEED %s %s#%s %d %s %d ms%n", verdict, words[0], words[1], seed, Arrays.toString(values), (System.nanoTime() - start) / 1_000_000);
                }
            }
        }
    }
}
