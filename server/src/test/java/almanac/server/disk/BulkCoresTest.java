package almanac.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BulkCoresTest {
    private static final int CORES = 8;
    private static final int LOOP = 1;
    private static final int PARSER = 2;

    private final class FakeThreads implements BulkCores.KernelThreads {
        @Override
        public int current() {
            return caller;
        }

        @Override
        public Set<Integer> all() {
            return names.keySet();
        }

        @Override
        public String nameOf(int thread) {
            return names.getOrDefault(thread, "");
        }

        @Override
        public List<Integer> allowedCores() {
            return allowed;
        }

        @Override
        public void confine(int thread, List<Integer> given) {
            cores.put(thread, given);
        }

        @Override
        public void raiseNicenessTo(int thread, int least) {
            niceness.merge(thread, least, Math::max);
        }
    }

    private final Map<Integer, String> names = new HashMap<>(Map.of(LOOP, "vert.x-eventloo", PARSER, "parse-bulk-1"));
    private final Map<Integer, List<Integer>> cores = new HashMap<>();
    private final Map<Integer, Integer> niceness = new HashMap<>();
    private final int[] normalTicks = new int[CORES];
    private List<Integer> allowed = range(0, CORES);
    private int caller = PARSER;
    private int ticks;
    private Path root = Path.of("");
    private BulkCores bulk = BulkCores.OF_PROCESS;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        root = folder;
        Files.createDirectories(root.resolve("proc"));
        bulk = new BulkCores(new FakeThreads(), new ReservedCores(root));
        bulk.join(10);
        pass();
    }

    @Test
    void bulkWorkAloneHasEveryCore() throws IOException {
        pass(2, 0, 1, 0, 0, 3, 0, 0);

        assertThat(cores.get(PARSER)).isEqualTo(allowed);
    }

    @Test
    void aLightLoadGetsFewCoresAndNoLoadMoreThanHalf() throws IOException {
        pass(0, 0, 0, 0, 0, 0, 10, 15);
        assertThat(cores.get(PARSER)).isEqualTo(range(1, CORES));

        pass(100, 100, 100, 100, 100, 100, 100, 100);
        assertThat(cores.get(PARSER)).isEqualTo(range(4, CORES));
        assertThat(cores.get(LOOP)).isEqualTo(allowed);
    }

    @Test
    void coresComeBackOnlyOnceTheLoadHasStayedAway() throws IOException {
        pass(100, 100);
        pass();
        assertThat(cores.get(PARSER)).isEqualTo(range(4, CORES));

        for (int look = 0; look < 10; look++) {
            pass();
        }
        assertThat(cores.get(PARSER)).isEqualTo(allowed);
    }

    @Test
    void onlyTheCoresThatTheOperatorGaveCountAndAreUsed() throws IOException {
        allowed = List.of(1, 3, 5, 7);
        pass(100, 0, 100, 0, 100, 0, 100, 0);
        assertThat(cores.get(PARSER)).isEqualTo(allowed);

        pass(0, 100);
        assertThat(cores.get(PARSER)).containsExactly(5, 7);

        allowed = List.of(0, 1);
        pass(100, 100);
        assertThat(cores.values()).containsOnly(allowed);
    }

    @Test
    void theHardwareThreadsOfACoreStayTogether() throws IOException {
        for (int core = 0; core < CORES; core++) {
            Path topology = Files.createDirectories(root.resolve("sys/devices/system/cpu/cpu" + core + "/topology"));
            Files.writeString(topology.resolve("thread_siblings_list"), core % 4 + "," + (core % 4 + 4) + "\n");
        }
        bulk = new BulkCores(new FakeThreads(), new ReservedCores(root));
        bulk.join(10);
        pass();
        pass(100);

        assertThat(cores.get(PARSER)).containsExactlyInAnyOrder(2, 3, 5, 6, 7);
    }

    @Test
    void compilersAndConcurrentCollectorsAreBulkButNotCollectorsThatPause() throws IOException {
        names.putAll(Map.of(3, "C2 CompilerThre", 4, "ZWorkerYoung#0", 5, "GC Thread#0", 6, "VM Thread"));
        pass(100);

        assertThat(names.keySet().stream().filter(thread -> !allowed.equals(cores.get(thread))))
                .containsExactlyInAnyOrder(PARSER, 3, 4);
        assertThat(niceness).isEqualTo(Map.of(PARSER, 10, 3, 1, 4, 1));
    }

    @Test
    void aThreadThatABulkThreadStartedGetsEveryCoreBack() throws IOException {
        pass(100);
        names.put(3, "timers");
        cores.put(3, range(2, CORES));
        pass(100);

        assertThat(cores.get(3)).isEqualTo(allowed);
    }

    @Test
    void aNewBulkThreadIsConfinedAtOnceAndTheNextWithItsNumberIsNot() throws IOException {
        pass(100);
        caller = 3;
        names.put(caller, "copy-download-1");
        bulk.join(10);
        assertThat(cores.get(3)).isEqualTo(range(3, CORES));

        bulk.leave();
        pass(100);
        assertThat(cores.get(3)).isEqualTo(allowed);
    }

    @Test
    void everyThreadOfABuilderIsBulk() throws IOException {
        bulk = new BulkCores(new FakeThreads(), new ReservedCores(root));
        bulk.look(true);
        tick(100);
        bulk.look(true);

        assertThat(cores.values()).containsOnly(range(3, CORES));
    }

    @Test
    void linuxConfinesAndLowersOnlyTheThreadThatIsNamed() {
        LinuxThreads linux = new LinuxThreads();
        List<Integer> all = linux.allowedCores();
        int before = linux.nicenessOf(linux.current());
        Executor onBulkThread = work -> Threads.bulk("probe").newThread(work).start();

        CompletableFuture.runAsync(
                        () -> {
                            linux.confine(linux.current(), List.of(all.getLast()));
                            assertThat(linux.coresOf(linux.current())).containsExactly(all.getLast());
                            assertThat(linux.nicenessOf(linux.current())).isEqualTo(Math.max(before, 1));
                            assertThat(linux.nameOf(linux.current())).isEqualTo("probe-1\n");
                        },
                        onBulkThread)
                .join();

        assertThat(linux.allowedCores()).isEqualTo(all);
        assertThat(linux.nicenessOf(linux.current())).isEqualTo(before);
    }

    private void pass(int... normalPercents) throws IOException {
        tick(normalPercents);
        bulk.look(false);
    }

    /** Bulk work, in and out of the kernel, takes the rest of each core's time. */
    private void tick(int... normalPercents) throws IOException {
        ticks += 100;
        StringBuilder stat = new StringBuilder("cpu  9 9 9 9 9 9 9 9 0 0\n");
        for (int core = 0; core < CORES; core++) {
            normalTicks[core] += core < normalPercents.length ? normalPercents[core] : 0;
            int rest = ticks - normalTicks[core];
            stat.append("cpu%d %d %d %d 0 0 0 0 0 0 0\n".formatted(core, normalTicks[core], rest / 2, rest - rest / 2));
        }
        Files.writeString(root.resolve("proc/stat"), stat + "intr 5 0 0\n");
    }

    private static List<Integer> range(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }
}
