package almanac.checker.nemesis;

import almanac.checker.record.Entry.Recovery;
import almanac.checker.record.Recorder;
import almanac.checker.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Makes one kind of fault at a time, and waits for the cluster to be whole before the next. */
public final class Nemesis {
    private final Scene scene;

    public Nemesis(LocalCluster local, Workload workload, Recorder recorder, long seed) {
        scene = new Scene(local, workload, recorder, new Random(seed));
    }

    /** Goes through the kinds in shuffled rounds. It stops early if the cluster doesn't recover. */
    public void run(List<Kind> kinds, int faults, Duration limit) throws IOException, InterruptedException {
        long deadlineMicros = scene.nowMicros() + limit.toSeconds() * 1_000_000;
        List<Kind> round = new ArrayList<>(kinds);
        round.removeIf(kind -> !kind.appliesTo(scene.local()));
        kinds.stream()
                .filter(kind -> !round.contains(kind))
                .distinct()
                .forEach(kind -> scene.missed(kind, "this cluster or machine lacks what it needs"));
        boolean erased = false;
        for (int made = 0; made < faults && scene.nowMicros() < deadlineMicros; made++) {
            if (made % round.size() == 0) {
                Collections.shuffle(round, scene.random());
            }
            scene.sleep(500, 1500);
            Kind kind = round.get(made % round.size());
            erased |= kind.erases();
            long start = scene.nowMicros();
            try {
                if (kind.isOperation()) {
                    new Operator(scene).run(kind);
                } else {
                    new Faults(scene).make(kind);
                }
                scene.recorder().add(scene.awaitWhole(false));
            } catch (BrokenClusterException e) {
                scene.recorder()
                        .add(new Recovery(false, kind.label() + ": " + e.getMessage(), start, scene.nowMicros()));
                return;
            }
        }
        if (erased) {
            new ErasureFaults(scene).awaitErased();
        }
    }
}
