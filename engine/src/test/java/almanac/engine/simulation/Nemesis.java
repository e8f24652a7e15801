package almanac.engine.simulation;

import almanac.engine.core.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Brings on the large faults, one after another and overlapping. Each ends by itself, or when the storm does. */
final class Nemesis {
    private final Cluster cluster;
    private final Dice dice;
    private final Life outside;
    private final long longestMillis;
    private final List<Runnable> kinds = new ArrayList<>();
    private final Map<String, NavigableMap<String, byte[]>> oldDisks = new HashMap<>();
    private int underWay;

    Nemesis(Cluster cluster) {
        this.cluster = cluster;
        this.dice = cluster.world.dice;
        this.outside = cluster.outside;
        this.longestMillis = dice.oneOf(1500L, 8000L, 3 * cluster.settings.historyMillis());
        kinds.addAll(List.of(
                this::crash,
                this::crash,
                this::loseZone,
                this::pause,
                this::partition,
                this::isolate,
                this::stall,
                this::rot,
                this::jumpClock,
                this::fillDisks));
        kinds.removeIf(_ -> dice.chance(0.3));
        kinds.add(this::slowDown);
        kinds.add(this::breakScratchDisk);
        if (!cluster.network.far.isEmpty()) {
            kinds.addAll(Collections.nCopies(3, this::cutOffFarZone));
        }
    }

    /** For so long, crashes or pauses either end of some of the messages by which differences, merges and folds proceed. */
    void lieInWait(long millis, Map<String, Integer> tally) {
        long endMillis = cluster.world.nowMillis() + millis;
        List<String> steps = List.of("put run/", "put base/", "Stage", "Index-rows", "Find-file-rows", "Merge", "Fold");
        cluster.network.watch(message -> {
            String step = steps.stream()
                    .filter(message.what()::startsWith)
                    .findFirst()
                    .orElse(null);
            boolean isFrequent =
                    step != null && (step.startsWith("put") || step.equals("Stage") || step.equals("Merge"));
            if (step == null
                    || cluster.world.nowMillis() >= endMillis
                    || underWay > 0
                    || !dice.chance(isFrequent ? 0.005 : 0.15)) {
                return;
            }
            Machine victim =
                    cluster.machine(step.startsWith("put") || dice.chance(0.5) ? message.from() : message.to());
            tally.merge("fault at " + step, 1, Integer::sum);
            underWay++;
            outside.after(1000 * dice.spread(30), () -> {
                if (dice.chance(0.7)) {
                    crash(victim);
                } else {
                    pause(victim);
                }
                underWay--;
            });
        });
    }

    /** Returns once the time is up and every fault has ended. */
    void storm(long millis) {
        cluster.network.weather = Weather.draw(dice);
        long gapMillis = dice.oneOf(1000, 3000, 8000);
        for (long end = cluster.world.nowMillis() + millis; cluster.world.nowMillis() < end; ) {
            outside.sleep(dice.between(0, gapMillis));
            dice.among(kinds).run();
        }
        cluster.within(2 * longestMillis, "the faults end", () -> underWay == 0);
        cluster.network.weather = Weather.CALM;
    }

    private void crash() {
        crash(dice.among(cluster.machines));
    }

    private void loseZone() {
        cluster.in(dice.oneOf("a", "b")).forEach(this::crash);
    }

    private void crash(Machine machine) {
        if (!machine.life.isAlive()) {
            return;
        }
        machine.crash();
        forAWhile(() -> {
            damageDisk(machine);
            machine.start();
        });
    }

    private void damageDisk(Machine machine) {
        NavigableMap<String, byte[]> older = oldDisks.put(machine.id, new TreeMap<>(machine.files));
        switch (dice.below(4)) {
            case 0 -> machine.files.clear();
            case 1 -> {
                machine.files.clear();
                machine.files.putAll(Objects.requireNonNullElse(older, Map.of()));
            }
            case 2 ->
                machine.files.replaceAll((_, bytes) -> {
                    byte[] damaged = bytes.clone();
                    damaged[dice.below(bytes.length)] ^= (byte) dice.below(2);
                    return damaged;
                });
            default -> {}
        }
    }

    private void pause() {
        pause(dice.among(cluster.machines));
    }

    private void pause(Machine machine) {
        cluster.world.note(machine.id, "pauses");
        machine.life.pause(forAWhile(() -> {}));
    }

    private void partition() {
        List<String> endpoints = dice.shuffled(cluster.endpoints());
        int split = 1 + dice.below(endpoints.size() - 1);
        cut(endpoints.subList(0, split), endpoints.subList(split, endpoints.size()));
    }

    /** Half of the time, a node there also restarts meanwhile. */
    private void cutOffFarZone() {
        List<String> far = List.copyOf(cluster.network.far);
        cut(
                far,
                cluster.endpoints().stream()
                        .filter(other -> !far.contains(other))
                        .toList());
        if (dice.chance(0.5)) {
            outside.sleep(dice.between(0, 2000));
            crash(cluster.machine(dice.among(far)));
        }
    }

    /** Cuts a node off from some of the others, or from one of the stores. */
    private void isolate() {
        cut(
                List.of(dice.among(cluster.machines).id),
                dice.shuffled(cluster.endpoints()).subList(0, dice.oneOf(1, 3, 9)));
    }

    private void cut(List<String> side, List<String> others) {
        int directions = dice.below(4);
        cluster.world.note("nemesis", "cuts " + side + " from " + others + " (" + directions + ")");
        List<List<String>> links = new ArrayList<>();
        side.forEach(one -> others.forEach(other -> {
            if (directions != 0) {
                links.add(List.of(one, other));
            }
            if (directions != 1) {
                links.add(List.of(other, one));
            }
        }));
        links.forEach(link -> cluster.network.cut(link.getFirst(), link.getLast()));
        forAWhile(() -> links.forEach(link -> cluster.network.mend(link.getFirst(), link.getLast())));
    }

    /** Holds up one kind of message of one node, and then lets them all through, late. */
    private void stall() {
        String from = dice.among(cluster.machines).id;
        String verb = dice.oneOf("feed", "swap", "put", "get", "list", "delete", "stream", "Write", "barrier");
        Predicate<Network.Message> matches =
                message -> message.from().equals(from) && message.what().startsWith(verb);
        cluster.world.note("nemesis", "holds " + verb + " of " + from);
        Network.Hold hold =
                dice.chance(0.5) ? cluster.network.holdRequests(matches) : cluster.network.holdReplies(matches);
        forAWhile(hold::release);
    }

    private void rot() {
        dice.among(cluster.with(Role.SERVE)).disk.rotOne();
    }

    private void breakScratchDisk() {
        Machine builder = cluster.with(Role.BUILD).getFirst();
        cluster.world.note(builder.id, "loses its scratch disk");
        builder.disk.breakDown();
        forAWhile(builder.disk::mend);
    }

    private void jumpClock() {
        dice.among(cluster.machines).life.wallOffsetMillis += dice.between(-10_000_000_000L, 10_000_000_000L);
    }

    private void fillDisks() {
        cluster.objects.hasRoom = false;
        forAWhile(() -> cluster.objects.hasRoom = true);
    }

    /** A busy node, whose tasks run late and out of order. */
    private void slowDown() {
        Life life = dice.among(cluster.machines).life;
        life.jitterMicros = dice.oneOf(100, 5000);
        life.computeMicros = dice.oneOf(1000, 300_000);
        forAWhile(() -> {
            life.jitterMicros = 0;
            life.computeMicros = 300;
        });
    }

    private long forAWhile(Runnable end) {
        long millis = dice.chance(0.5) ? dice.spread(longestMillis) : dice.between(1, longestMillis);
        underWay++;
        outside.after(1000 * millis, () -> {
            end.run();
            underWay--;
        });
        return millis;
    }
}
