package almanac.engine.simulation;

import almanac.engine.TableName;
import almanac.engine.quota.Rates;
import almanac.engine.serve.Answer;
import almanac.engine.serve.Lookups;
import almanac.format.Keys;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** CPU time of a one-key lookup in a cached table: uncharged, prepaid, and charged to the bucket each time. Needs the engine's test classes. */
public class RateCost {
    static final int CALLS = 1_000_000;
    static final MethodHandle READ;
    static long sink;

    static {
        try {
            READ = MethodHandles.privateLookupIn(Lookups.class, MethodHandles.lookup()).findVirtual(Lookups.class, "read",
                    MethodType.methodType(Answer.class, TableName.class, Keys.class, long.class, boolean.class));
        } catch (ReflectiveOperationException e) {
            throw new AssertionError(e);
        }
    }

    public static void main(String[] arguments) {
        Scene.small(scene -> {
            scene.replace("", Scene.file(500, "1"));
            scene.call(engine -> {
                engine.tenants().create("acme");
                engine.limits().change("acme", Map.of(almanac.engine.quota.Limit.KEYS_PER_SECOND, 1L << 50), Set.of());
                return 0;
            });
            scene.outside.sleep(1000);
            var engine = scene.cluster.machine(scene.front.engine.node().placement(Scene.TABLE).holders().getFirst()).engine;
            Rates rates = new Rates(engine.node(), engine.tenants(), engine.limits());
            long[][] nanos = new long[3][31];
            for (int round = 0; round < 31; round++) {
                for (int way = 0; way < 3; way++) {
                    int chosen = way;
                    // A virtual thread has no CPU clock.
                    nanos[way][round] = java.util.concurrent.CompletableFuture.supplyAsync(() -> time(engine.lookups(), rates, chosen)).join();
                }
            }
            for (int way = 0; way < 3; way++) {
                Arrays.sort(nanos[way]);
                System.out.printf("%-10s median %.1f ns, quartiles %.1f to %.1f%n", List.of("uncharged", "prepaid", "each time").get(way),
                        nanos[way][15] / (double) CALLS, nanos[way][7] / (double) CALLS, nanos[way][23] / (double) CALLS);
            }
        });
    }

    static long time(Lookups lookups, Rates rates, int way) {
        Keys keys = Keys.of(List.of("k7"));
        long start = cpu();
        try {
            for (int call = 0; call < CALLS; call++) {
                if (way == 2) {
                    rates.chargeKeys("acme", 1);
                }
                sink += ((Answer) READ.invokeExact(lookups, Scene.TABLE, keys, 0L, way != 1)).version();
            }
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
        return cpu() - start;
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
