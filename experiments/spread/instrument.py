#!/usr/bin/env python3
"""Adds a trace to a copy of the sources: instrument.py TREE. A process with TRACE_DIR set writes `trace-PID` there.

    M MICROS EVENT DETAIL            a step of a table whose tenant begins with "hot"
    W MICROS MILLIS TURN_MILLIS ID   a task of an upload or a copy waited for 5 ms or more, so long of that for the engine's turn
    H MICROS MILLIS THREAD ID        an event loop or the engine stood for 5 ms or more; "watch" means that any thread would have
    S ID STACK                       where that was

With TRACE_ALL, any task's wait of over 60 ms is logged too. The words `choice`, `queues`, `pace`, `cores` and `replica` in the file `off` there switch
those parts off, and `puts=N` sets the large puts in flight.
"""
import pathlib, re, sys

tree = pathlib.Path(sys.argv[1])
(tree / "engine/src/main/java/almanac/engine/core/Trace.java").write_text(r'''package almanac.engine.core;

import java.util.concurrent.*;

public final class Trace {
    private static final String DIR = System.getenv("TRACE_DIR");
    private static final boolean ALL = System.getenv("TRACE_ALL") != null;
    private static final BlockingQueue<Object[]> QUEUE = new LinkedBlockingQueue<>(100_000);
    /** The threads that work on a traced table. */
    private static final ThreadLocal<Boolean> TRACED = new ThreadLocal<>();

    static {
        if (DIR != null) {
            Thread.ofPlatform().daemon().name("trace").start(Trace::write);
            Thread.ofPlatform().daemon().name("watch").start(Trace::watch);
        }
    }

    public static final ThreadLocal<long[]> SUMS = ThreadLocal.withInitial(() -> new long[2]);
    private static volatile String off = "";

    public static boolean isOff(String part) {
        return off.contains(part);
    }

    /** The number after "NAME=" in the file of switches. */
    public static int knob(String name, int usual) {
        String now = off;
        int at = now.indexOf(name + "=");
        return at < 0 ? usual : Integer.parseInt(now.substring(at + name.length() + 1).split("\\D")[0]);
    }

    private static final class Watched {
        Executor executor;
        String owner;
        volatile Thread thread;
        volatile long askedNanos;
        volatile Throwable where;
    }

    private static final java.util.List<Watched> WATCHED = new CopyOnWriteArrayList<>();
    public static final java.util.Map<String, Thread> TURNS = new ConcurrentHashMap<>();

    public static void watch(Executor executor) {
        Watched one = new Watched();
        one.executor = executor;
        one.owner = StackWalker.getInstance().walk(all -> all.filter(frame -> frame.getClassName().matches("almanac.*(?<!Trace|PeerNetwork|Carrier)"))
                .map(frame -> frame.getFileName().replace(".java", ":") + frame.getLineNumber()).findFirst().orElse(""));
        WATCHED.add(one);
    }

    private static void stood(long sinceNanos, String thread, Throwable where) {
        long micros = (System.nanoTime() - sinceNanos) / 1000;
        if (micros > 5_000) {
            QUEUE.offer(new Object[] {"H " + (micros() - micros) + " " + micros / 1000 + " " + thread.replace(' ', '_'), where == null ? new Throwable() : where});
        }
    }

    private static void watch() {
        for (; ; ) {
            long due = System.nanoTime() + 20_000_000;
            java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
            stood(due, "watch", null);
            for (Watched one : WATCHED) {
                if (one.askedNanos == 0) {
                    one.where = null;
                    one.askedNanos = System.nanoTime();
                    try {
                        one.executor.execute(() -> {
                            one.thread = Thread.currentThread();
                            stood(one.askedNanos, one.owner, one.where);
                            one.askedNanos = 0;
                        });
                    } catch (RejectedExecutionException _) {
                        WATCHED.remove(one);
                    }
                } else if (one.thread != null && one.where == null) {
                    Throwable where = new Throwable();
                    where.setStackTrace(TURNS.getOrDefault(one.thread.getName(), one.thread).getStackTrace());
                    one.where = where;
                }
            }
        }
    }

    public static boolean mark(TableName table, String event, long detail) {
        if (DIR == null || !table.tenant().startsWith("hot")) {
            return false;
        }
        QUEUE.offer(new Object[] {"M " + micros() + " " + event + " " + detail});
        return true;
    }

    public static void took(String step, long millis) {
        mark(new TableName("hot", "t"), "took-" + step, millis);
    }

    public static void follow(TableName table, String event, long detail) {
        if (mark(table, event, detail)) {
            TRACED.set(true);
        }
    }

    public static void waited(long beganNanos, long doneNanos) {
        long now = System.nanoTime();
        if ((now - beganNanos > 5_000_000 && TRACED.get() != null) || (ALL && now - beganNanos > 60_000_000)) {
            long micros = (now - beganNanos) / 1000;
            QUEUE.offer(new Object[] {"W " + (micros() - micros) + " " + micros / 1000 + " " + (now - doneNanos) / 1_000_000, new Throwable()});
        }
    }

    private static long micros() {
        var now = java.time.Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    }

    private static void write() {
        try (var out = new java.io.PrintWriter(DIR + "/trace-" + ProcessHandle.current().pid())) {
            var known = new java.util.HashMap<String, Integer>();
            for (; ; Thread.sleep(200)) {
                for (Object[] next; (next = QUEUE.poll()) != null; ) {
                    out.println(next.length == 1 ? next[0] : next[0] + " " + known.computeIfAbsent(stack((Throwable) next[1]), text -> {
                        out.println("S " + known.size() + " " + text);
                        return known.size();
                    }));
                }
                out.flush();
                var switches = java.nio.file.Path.of(DIR, "off");
                off = switches.toFile().exists() ? java.nio.file.Files.readString(switches) : "";
            }
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private static String stack(Throwable at) {
        var text = new StringBuilder();
        for (StackTraceElement frame : at.getStackTrace()) {
            String name = frame.getClassName();
            if ((name.startsWith("almanac") || text.isEmpty() && !name.contains("Thread")) && !name.matches(".*(Scheduler|Trace|\\.Node|Tasks)")) {
                text.append(name.substring(name.lastIndexOf('.') + 1)).append('.').append(frame.getMethodName().replace("lambda$", "")).append(' ');
            }
        }
        return text.toString();
    }
}
''')


def edit(name, pattern, replacement):
    for path in tree.glob(f"*/src/main/**/{name}.java"):
        text, count = re.subn(pattern, replacement.replace("Trace.", "almanac.engine.core.Trace."), path.read_text(), count=1)
        if count:
            return path.write_text(text)
    print(f"not traced: {pattern} in {name}", file=sys.stderr)


edit("TaskScheduler", r"(?s)try \{\s*future.handle\(\(_, _\) -> true\).join\(\);(\s*\} finally \{.*?\})",
     r"long began = System.nanoTime(), done; try { done = future.handle((_, _) -> System.nanoTime()).join();\1 Trace.waited(began, done);")
edit("TaskScheduler", r"carrier.pin\(\);", r"\g<0> Trace.TURNS.put(label, Thread.currentThread());")
edit("TaskScheduler", r"private final Carrier carrier;", r'\g<0> private String label = "engine";')
edit("TaskScheduler", r"carrier = Carrier.named\(name\);", r"\g<0> label = name;")
edit("Carrier", r"carrier.prestartCoreThread\(\);", r"\g<0> Trace.watch(carrier);")
edit("PeerNetwork", r"(?s)return eventLoops\(count, Handshakes.OF_PROCESS\);(.*?)Vertx loops = eventLoops\(count\);",
     r"Vertx loops = eventLoops(count, Handshakes.OF_PROCESS); ((VertxInternal) loops).nettyEventLoopGroup().forEach(loop -> Trace.watch(loop)); return loops;"
     r"\1 Vertx loops = eventLoops(count, Handshakes.OF_PROCESS);")
edit("TableWriter", r"private List<Waiting> taken\(List<Waiting> batch\) \{", r'\g<0> takenMillis = node.nowMillis();'
     r' batch.stream().filter(Waiting::isEdit).forEach(edit -> Trace.mark(name, "took-edit-until-taken", takenMillis - edit.sinceMillis()));')
edit("TableWriter", r"private int tasks;", r"\g<0> private long takenMillis;")
edit("TableWriter", r"queue.addAll\(read\);", r'\g<0> read.forEach(edit -> Trace.mark(name, "took-edit-early-read", node.nowMillis() - edit.sinceMillis()));')
edit("TableWriter", r"share.keepIn\(node.files\(\)\);", r'\g<0> long placedMillis = node.nowMillis(); Trace.mark(name, "took-draft", placedMillis - takenMillis);'
     r' placed.swap().result.thenRun(() -> Trace.mark(name, "took-draft-to-swapped", node.nowMillis() - placedMillis));')
edit("Packs", r"usualSaveMillis \+=", r'Trace.took("pack-put", node.nowMillis() - startMillis); \g<0>')
edit("Packs", r"List<SwapResult> results = node.await.*", r'long began = node.nowMillis(); \g<0> Trace.took("pack-swap", node.nowMillis() - began);')
edit("MajorityPut", r"startNanos = line.nanos\(\);", r'\g<0> if (length > 4 << 20) { Trace.took("put-in-line", (System.nanoTime() - madeNanos) / 1_000_000);'
     r' result.thenRun(() -> Trace.took("put-both-hops", waitedMillis())); }')
edit("MajorityPut", r"private boolean decided;", r"\g<0> private final long madeNanos = System.nanoTime();")
edit("MajorityPut", r"put.end\(\);", r'\g<0> if (length > 4 << 20) { Trace.took("put-first-hop", waitedMillis()); }')
edit("LargeObjectFiles", r"Path draft = folder.resolve", r"long began = System.nanoTime(); Trace.SUMS.set(new long[2]); \g<0>")
edit("LargeObjectFiles", r"Disk.sync\(folder\);", r'\g<0> if (seal.length() > 4 << 20) { Trace.took("file", (System.nanoTime() - began) / 1_000_000);'
     r' Trace.took("file-paced", Trace.SUMS.get()[0] / 1_000_000); Trace.took("file-on-disk", Trace.SUMS.get()[1] / 1_000_000); }')
edit("BulkSyncs", r"(?s)(if \(!isQuiet\(\)\) \{.*?)(int permits.*?step.run\(\);)",
     r"long began = System.nanoTime(); \1 long paced = System.nanoTime(); \2 Trace.SUMS.get()[0] += paced - began; Trace.SUMS.get()[1] += System.nanoTime() - paced;")
edit("PacedSending", r"private final LinkPace link;", r"\g<0> private double allowed; private int ticks, held;")
edit("PacedSending", r"double rate = flow.pace.*", r"\g<0> allowed += rate; ticks++; held += info.getInt(NOTSENT_BYTES) > 0 ? 1 : 0;")
edit("PacedSending", r"flow.end\(\);", r'\g<0> if (ticks > 10) { Trace.took("flow-allowed-mb-s", (long) (allowed / ticks / 1e6)); Trace.took("flow", 4 * ticks); Trace.took("flow-backed-up-percent", 100 * held / ticks); } allowed = ticks = held = 0;')
edit("BulkCores", r"reserved.othersAmong\(allowed\)", r'Trace.isOff("cores") ? allowed : \g<0>')
edit("ReplicatedObjectStore", r"(largePuts = .*)putsAtOnce", r'\1Trace.knob("puts", putsAtOnce)')
edit("PartUploads", r"Outcome outcome = earlierOrAdmit\(table, request, id\);", r'Trace.follow(table, "part-begun", number); \g<0>')
edit("PartUploads", r"arrivals.note\(number, part\);", r'\g<0> Trace.mark(table, "part-saved", number);')
edit("PartUploads", r"Request request = Request.of\(caller, new Finish\(id, parts\)\);", r'Trace.mark(table, "commit-asked", parts); \g<0>')
edit("UploadWorkflow", r"checkSize\(parts\);", r'Trace.follow(upload.table(), "build", 0); \g<0>')
edit("UploadWorkflow", r"Prepared work = staged\(built.*\);", r'Trace.follow(upload.table(), "built", 0); \g<0>')
edit("UploadWorkflow", r"Outcome outcome = send\(work, pins.*\);", r'Trace.mark(upload.table(), "rebased", 0); \g<0> Trace.mark(upload.table(), "swapped", 0);')
edit("StagedFiles", r"(sets.releaseFile\(file, before\);\s*\})\s*return await\(held, opening\);",
     r'\1 boolean is = await(held, opening); Trace.mark(stage.table(), "fetched", 0); return is;')
edit("StagedFiles", r"held.sets.add\(index\);", r'\g<0> Trace.mark(index.table(), "index-asked", 0);')
edit("StagedFiles", r"routes.plan\(index.table\(\), index.set\(\).files\(\)\)\)\);", r'\g<0> Trace.mark(index.table(), "indexed", 0);')
edit("Follower", r"copy.wanted = wanted;", r'\g<0> if (wanted != null) { Trace.mark(name, "heard", wanted.get().version()); }')
edit("PropagationWorkflow", r"copy.publish\(next\);", r'\g<0> Trace.mark(copy.name, "shown", view.version());')
edit("PropagationWorkflow", r"private Next fetch\(\) \{", r'\g<0> Trace.follow(copy.name, "slow-way", target.version());')
edit("EditTraffic", r"boolean replaced = run.dataset.isReplaced\(edit.table\(\)\);",
     r'\g<0> if (replaced) { Trace.mark(almanac.engine.core.TableName.parse(run.dataset.name(0)), "acknowledged", version); }')
edit("Run", r"long liveNanos = System.nanoTime\(\);",
     r'\g<0> Trace.mark(almanac.engine.core.TableName.parse(dataset.name(0)), "live", uploaded.reply().path("version").asLong());')
edit("ObjectWriter", r"sequence \+= node.store", r'sequence += Trace.isOff("choice") ? 0 : node.store')
edit("CommitQueues", r"if \(pointer.generation\(\) > newest", r'\g<0> && !Trace.isOff("queues")')
edit("PacedSending", r"blind \|\| rate", r'Trace.isOff("pace") || \g<0>')
edit("PacedSending", r"if \(sending && !", r'\g<0>Trace.isOff("pace") && !')
edit("RangeReads", r"get.range.name\(\).startsWith\(ObjectNames.PACKS\)", r'\g<0> && !Trace.isOff("replica")')
