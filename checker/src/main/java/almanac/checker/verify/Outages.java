package almanac.checker.verify;

import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What went on during each fault. Stalls are reported and not judged, since they depend on the machine. */
final class Outages {
    private static final long TARGET_MICROS = 2_000_000;

    /** A table with fewer edits than this a second can't show a stall. */
    private static final long BUSY_EDITS = 2;

    private static final String UPGRADE = "upgrade";
    private static final String LOST_ZONE = "lose-zone";

    /** A remote zone is cut off from all other nodes. */
    static final String CUT_ZONE = "cut-zone";

    /** Faults that leave a copy of every table, and no reason to turn a lookup away. */
    private static final Set<String> SPARE_COPIES = Set.of(
            "pointers-down",
            "pointers-frozen",
            "stores-down",
            "restarted-in-outage",
            "damage-copy",
            "stream-damage-copy",
            "stream-damage-builder",
            "damage-store",
            "damage-pointer",
            "s3-down",
            "s3-frozen",
            "s3-cuts",
            "s3-throttled",
            "heavy-tenant",
            "surge",
            CUT_ZONE,
            LOST_ZONE);

    /** Changes in which a copy goes only once its successor has caught up. */
    private static final Set<String> MOVE_COPIES = Set.of("add-serve", "drain-serve", "remove-serve");

    /** Nodes stop one at a time, each when it is safe to stop. */
    private static final Set<String> PLANNED_STOPS =
            Set.of("stop", "rolling-restart", UPGRADE, "add-pointer", "remove-pointer");

    private static final String FILLING_DISKS = "filling-disks";

    /** With fewer lookups than this, all may have gone to nodes that were down. */
    private static final int ENOUGH_LOOKUPS = 20;

    private Outages() {}

    static boolean fillsDisk(Fault fault) {
        return fault.kind().equals(FILLING_DISKS) || fault.kind().equals("full-disk");
    }

    static void check(List<Fault> faults, List<Call> calls, Report report) {
        // A table whose number of copies changes may be down to one.
        Set<String> moving = calls.stream()
                .filter(call -> call.request() instanceof Request.Copies)
                .map(Call::table)
                .collect(Collectors.toSet());
        for (Fault fault : faults) {
            report.saw("faults");
            report.saw("faults: " + fault.kind());
            List<Call> during = calls.stream()
                    .filter(call -> call.startMicros() > fault.startMicros() && call.endMicros() < fault.endMicros())
                    .toList();
            checkLookups(fault, during, moving, report);
            if (PLANNED_STOPS.contains(fault.kind()) || MOVE_COPIES.contains(fault.kind())) {
                checkPlannedChange(fault, during, report);
            }
            if (fault.kind().equals(UPGRADE)) {
                checkLibrary(fault, during, calls, report);
            }
            if (fault.kind().equals(LOST_ZONE) || fault.kind().equals(CUT_ZONE)) {
                checkWritesGoOn(fault, during, report);
            }
            if (fault.kind().equals(FILLING_DISKS)) {
                checkEdits(fault, during, report);
            }
        }
        reportStalls(faults, calls, report);
        Delays.report(faults, calls, report);
    }

    /**
     * No lookup may be turned away, and some must be answered late in the fault. One that got no reply in time says too
     * little, since the machine may be busy.
     */
    private static void checkLookups(Fault fault, List<Call> during, Set<String> moving, Report report) {
        boolean judged = SPARE_COPIES.contains(fault.kind()) || MOVE_COPIES.contains(fault.kind());
        long late = fault.startMicros() / 2 + fault.endMicros() / 2;
        during.stream()
                .filter(Outages::mustGoOn)
                .filter(call -> MOVE_COPIES.contains(fault.kind()) || !moving.contains(call.table()))
                .collect(Collectors.groupingBy(Call::table))
                .forEach((_, lookups) -> {
                    List<Call> turnedAway = lookups.stream()
                            .filter(call -> call.status() >= 500 && !isOfLeavingNode(call, fault, during))
                            .toList();
                    List<Call> lateOnes = lookups.stream()
                            .filter(call -> call.startMicros() > late)
                            .toList();
                    if (judged) {
                        report.check(
                                Promise.LOOKUPS_GO_ON,
                                turnedAway.isEmpty()
                                        && (lateOnes.size() < ENOUGH_LOOKUPS
                                                || lateOnes.stream().anyMatch(Call::settled)),
                                () -> "%s: %d of %d turned away: %s"
                                        .formatted(
                                                fault,
                                                turnedAway.size(),
                                                lookups.size(),
                                                turnedAway.isEmpty() ? lookups.getLast() : turnedAway.getFirst()));
                    } else {
                        turnedAway.forEach(_ -> report.saw("lookups turned away during: " + fault.kind()));
                    }
                });
    }

    /** A client with local tables gives up on silent nodes within 50 ms, as a busy machine's may be, and is itself restarted. */
    private static boolean mustGoOn(Call call) {
        return call.request() instanceof Request.Lookup lookup
                && lookup.minVersion() == 0
                && lookup.route() != Request.Route.CLIENT_LOCAL;
    }

    /** A removal ends with a planned stop, in which that node says so, and after which it answers nothing. */
    private static boolean isOfLeavingNode(Call call, Fault fault, List<Call> during) {
        return fault.kind().equals("remove-serve")
                && isDirectLookupAt(call, fault.nodes())
                && call.status() == 503
                && call.reply().path("error").path("stopping").asBoolean(false)
                && during.stream()
                        .noneMatch(later -> isDirectLookupAt(later, fault.nodes())
                                && later.startMicros() > call.endMicros()
                                && later.status() == 200);
    }

    private static boolean isDirectLookupAt(Call call, List<String> nodes) {
        return call.request() instanceof Request.Lookup lookup
                && !lookup.route().throughLibrary()
                && nodes.contains(call.node());
    }

    /**
     * The client library, which retries elsewhere and carries its own tokens, fails no lookup. A node that stays turns none
     * away.
     */
    private static void checkPlannedChange(Fault fault, List<Call> during, Report report) {
        for (Call call : during) {
            if (call.request() instanceof Request.Lookup lookup && mustGoOn(call)) {
                if (lookup.route().throughLibrary()) {
                    report.check(Promise.PLANNED_STOPS, call.settled(), () -> fault + ": " + call);
                } else if (PLANNED_STOPS.contains(fault.kind())
                        && !fault.nodes().contains(call.node())) {
                    report.check(Promise.PLANNED_STOPS, call.status() < 500, () -> fault + ": " + call);
                }
            }
        }
    }

    /** Every call of the client library gets its answer, be it a write or an export. Only its exceptions name their class. */
    private static void checkLibrary(Fault fault, List<Call> during, List<Call> all, Report report) {
        for (Call call : during) {
            boolean isOfLibrary = call.reply().path("copy").asString("").equals("client")
                    || call.reply().at("/error/message").asString("").startsWith("almanac.client.");
            if (isOfLibrary) {
                report.check(Promise.PLANNED_STOPS, call.settled() || isEarly(call, all), () -> fault + ": " + call);
            }
        }
    }

    /** The workload also asks for versions that no reply has yet shown. */
    private static boolean isEarly(Call call, List<Call> all) {
        return call.request() instanceof Request.Lookup lookup
                && call.code().equals("version_not_reached")
                && all.stream()
                        .filter(other -> other.status() == 200 && other.endMicros() < call.startMicros())
                        .noneMatch(
                                other -> other.table().equals(call.table()) && other.version() >= lookup.minVersion());
    }

    /** Late in the fault, edits and uploads are both committed. */
    private static void checkWritesGoOn(Fault fault, List<Call> during, Report report) {
        long late = fault.startMicros() / 2 + fault.endMicros() / 2;
        for (Class<? extends Request> kind : List.of(Request.Edits.class, Request.Upload.class)) {
            report.check(
                    Promise.ZONE_MAY_BE_LOST,
                    during.stream()
                            .anyMatch(call -> kind.isInstance(call.request())
                                    && call.status() == 200
                                    && call.startMicros() > late),
                    () -> fault + ": nothing of the kind " + kind.getSimpleName() + " was committed");
        }
    }

    private static void checkEdits(Fault fault, List<Call> during, Report report) {
        List<Call> full = during.stream()
                .filter(call -> call.status() == 507 || call.code().equals("storage_full"))
                .toList();
        List<Call> wrong = full.stream()
                .filter(call -> call.request() instanceof Request.Edits
                        || call.request() instanceof Request.Lookup
                        || call.request() instanceof Request.Undo)
                .toList();
        if (!full.isEmpty()) {
            boolean edited = during.stream()
                    .anyMatch(call -> call.request() instanceof Request.Edits
                            && call.status() == 200
                            && call.startMicros() > full.getFirst().endMicros());
            report.check(
                    Promise.EDITS_GO_ON,
                    wrong.isEmpty() && edited,
                    () -> fault + ": " + (wrong.isEmpty() ? full : wrong).getFirst());
        }
    }

    /** A stall is the longest time, overlapping a fault, in which some busy table had no edit answered. */
    private static void reportStalls(List<Fault> faults, List<Call> calls, Report report) {
        List<TreeSet<Long>> tables = calls.stream()
                .filter(call -> call.request() instanceof Request.Edits && call.settled())
                .collect(Collectors.groupingBy(Call::table, Collectors.toMap(Call::key, Call::endMicros, Math::min)))
                .values()
                .stream()
                .map(answers -> new TreeSet<>(answers.values()))
                .filter(times ->
                        times.size() > 10 && times.size() * 1_000_000L > BUSY_EDITS * (times.last() - times.first()))
                .toList();
        Map<String, List<Long>> stalls = new TreeMap<>();
        for (Fault fault : faults) {
            long stall = tables.stream()
                    .mapToLong(times -> longestGap(times, fault))
                    .max()
                    .orElse(0);
            if (stall > TARGET_MICROS) {
                report.remark("Edits stalled for %.1f s: %s".formatted(stall / 1e6, fault));
            }
            if (fault.nodes().size() == 1) {
                String role = fault.nodes().getFirst().replaceFirst("-?[0-9]+$", "");
                stalls.computeIfAbsent(role, _ -> new ArrayList<>()).add(stall);
            }
        }
        stalls.forEach((role, micros) -> {
            micros.sort(Comparator.naturalOrder());
            report.remark("Stalls for single faults (%s): %d faults, median %.2f s, longest %.2f s, %d over 2 s"
                    .formatted(
                            role,
                            micros.size(),
                            micros.get(micros.size() / 2) / 1e6,
                            micros.getLast() / 1e6,
                            micros.stream()
                                    .filter(stall -> stall > TARGET_MICROS)
                                    .count()));
        });
    }

    private static long longestGap(NavigableSet<Long> times, Fault fault) {
        long longest = 0;
        long previous = fault.startMicros();
        for (long time : times.tailSet(previous, false)) {
            longest = Math.max(longest, time - previous);
            previous = time;
            if (time > fault.endMicros()) {
                break;
            }
        }
        return longest;
    }
}
