package almanac.server.resp;

import static java.util.Objects.requireNonNull;

import almanac.engine.Engine;
import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Allowance;
import almanac.engine.lookup.Lookups;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Grant.Access;
import almanac.server.http.Failures;
import almanac.server.http.LookupLimits;
import almanac.server.resp.Reads.Part;
import almanac.server.resp.Reads.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks the commands that read rows, and runs those that can't be answered among others. One for each loop. */
final class ReadCommands {
    private final Engine engine;
    private final AskedTables tables;
    private final ReadReplies replies;

    ReadCommands(Engine engine, AskedTables tables, ReadReplies replies) {
        this.engine = engine;
        this.tables = tables;
        this.replies = replies;
    }

    /** Adds a command to some that have room for it, or throws its refusal and adds nothing. */
    void add(Reads reads, Form form, RespParser command, RespConnection asker, Session session) {
        Grant grant = session.requireToken();
        long minVersion = !form.fits(command) ? -1 : form == Form.LOOKUP ? command.number(2) : 0;
        Session.expect(minVersion >= 0, form.usage);
        int end = form.firstKey() + LookupLimits.checkedCount(form.keys(command));
        int firstKey = reads.keyCount();
        if (form == Form.LOOKUP) {
            Part part = reads.partFor(tableOfLookup(command, grant, minVersion), minVersion);
            reads.addKeys(part, command, form.firstKey(), end);
        } else {
            try {
                addKeysWithTables(reads, command, end, grant);
            } catch (RuntimeException refusal) {
                reads.removeKeysFrom(firstKey);
                throw refusal;
            }
        }
        List<String> fields = form.hasFields() ? fields(command) : List.of();
        reads.commands.add(
                new Read(asker, grant, form, session.isResp3(), minVersion, fields, firstKey, reads.keyCount()));
    }

    /** Runs the only command of these. Writes its reply and returns null, or returns what is still to come of it. */
    Session.@Nullable Later runAlone(Reads reads, long waitEndNanos, long sinceNanos) {
        return runAlone(reads, reads.commands.getFirst().asker().openReads, waitEndNanos, sinceNanos);
    }

    private Session.@Nullable Later runAlone(Reads reads, OpenReads open, long waitEndNanos, long sinceNanos) {
        Read read = reads.commands.getFirst();
        reads.probe(engine.lookups());
        // It may have been put off, and may now wait. Rows that are newer than the token's end must not leave.
        engine.tokens().requireStillHolds(read.grant());
        boolean settled = reads.isSettled(read)
                && reads.parts.stream().noneMatch(part -> part.table.name != null && open.has(part.table.name));
        int[] next = {0};
        BooleanSupplier steps = () -> {
            next[0] = replies.write(reads, read, next[0]);
            if (next[0] == ReadReplies.DONE) {
                replies.count(reads, read, System.nanoTime() - sinceNanos);
            }
            return next[0] != ReadReplies.DONE;
        };
        if (settled && !steps.getAsBoolean()) {
            return null;
        }
        Charge charge = charge(reads, read.asker().commandBytes());
        Allowance allowance = new Allowance(engine.node().scheduler(), charge);
        List<CompletableFuture<?>> asked = new ArrayList<>();
        boolean isLarge = settled;
        for (Part part : reads.parts) {
            TableName table = part.table.name;
            if (table != null && (!part.isSettled() || open.has(table))) {
                isLarge |= !part.isSettled()
                        && !read.asker().takesAnyOrder()
                        && engine.lookups().isHere(table, part.minVersion);
                CompletableFuture<?> first = part.isSettled()
                        ? CompletableFuture.completedFuture(part)
                        : await(part, waitEndNanos, allowance, charge);
                // Rows that are asked for again take the place of the first, and don't add to the reply's size.
                Supplier<CompletableFuture<?>> again = () ->
                        ask(part, waitEndNanos, new Allowance(engine.node().scheduler(), charge));
                asked.add(open.add(table, part, first, again));
            }
        }
        CompletableFuture<Void> all = CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new));
        CompletableFuture<BooleanSupplier> reply = all.thenApply(_ -> {
            engine.tokens().requireStillHolds(read.grant());
            return steps;
        });
        return new Session.Later(reply, reads.keyCount(), isLarge, charge);
    }

    /**
     * Waits for a run's rows, or throws if there is no room to. If they come to nothing, its reply is empty, and {@code apart} gives each
     * read one of its own. So a shard that is lost fails only the reads that need it.
     */
    Session.Later awaitRun(Reads run, ReadRun steps, Consumer<OpenReads> apart, Executor loop) {
        Read read = run.commands.getFirst();
        Part part = run.parts.getFirst();
        Charge charge = charge(run, read.asker().commandBytes());
        CompletableFuture<?> first = requireNonNull(part.coming)
                .thenAccept(answer -> part.answer =
                        answer.filter(rows -> charge.tryAdd(rows.bytes())).orElse(null));
        CompletableFuture<BooleanSupplier> reply = read.asker()
                .openReads
                .addRun(requireNonNull(part.table.name), part, first, apart, loop)
                .thenApply(stands -> {
                    try {
                        engine.tokens().requireStillHolds(read.grant());
                    } catch (AlmanacException ended) {
                        part.problem = ended.problem();
                    }
                    return stands ? steps : () -> false;
                });
        return new Session.Later(reply, run.keyCount(), false, charge);
    }

    /** Runs one read of a run by itself, after those that are open. It writes nothing yet. */
    Session.Later runApart(Reads run, Read read, OpenReads open, long waitEndNanos, long sinceNanos) {
        try {
            return requireNonNull(runAlone(run.copyOf(read), open, waitEndNanos, sinceNanos));
        } catch (RuntimeException refusal) {
            return new Session.Later(
                    CompletableFuture.failedFuture(refusal),
                    0,
                    false,
                    engine.budget().open(read.asker().payer()));
        }
    }

    /** Takes the rows that are coming, or else asks for them. */
    private CompletableFuture<?> await(Part part, long waitEndNanos, Allowance allowance, Charge charge) {
        return part.coming == null
                ? ask(part, waitEndNanos, allowance)
                : part.coming.thenCompose(answer -> {
                    part.answer =
                            answer.filter(rows -> charge.tryAdd(rows.bytes())).orElse(null);
                    return part.answer != null
                            ? CompletableFuture.completedFuture(part)
                            : ask(part, waitEndNanos, allowance);
                });
    }

    private CompletableFuture<Part> ask(Part part, long waitEndNanos, Allowance allowance) {
        long waitMillis = Math.max(0, Math.ceilDiv(waitEndNanos - System.nanoTime(), 1_000_000));
        Lookups.Lookup lookup =
                new Lookups.Lookup(requireNonNull(part.table.name), part.keys(), part.minVersion, waitMillis);
        return engine.lookups().submit(lookup, () -> allowance).handle((answer, failure) -> {
            part.answer = answer;
            part.problem = failure == null ? null : Failures.problemOf(failure);
            return part;
        });
    }

    private Charge charge(Reads reads, long connectionBytes) {
        List<String> tenants = new ArrayList<>(2);
        for (Part part : reads.parts) {
            TableName table = part.table.name;
            if (table != null && tenants.size() < 2 && !tenants.contains(table.tenant())) {
                tenants.add(table.tenant());
            }
        }
        Charge charge = engine.budget()
                .openBeside(tenants.size() == 1 ? tenants.getFirst() : Budget.ALL_TENANTS, connectionBytes);
        try {
            charge.add(reads.heldBytes());
            for (Part part : reads.parts) {
                Lookups.chargeTask(charge, part.keys());
                if (part.answer != null) {
                    charge.add(part.answer.bytes());
                }
            }
            return charge;
        } catch (RuntimeException noRoom) {
            charge.close();
            throw noRoom;
        }
    }

    private AskedTable tableOfLookup(RespParser command, Grant grant, long minVersion) {
        AskedTable table = tables.named(command.array(), command.start(1), command.length(1));
        // Parsing a name that no table can have throws the reason.
        TableName name = table.name != null ? table.name : TableName.parse(command.text(1));
        grant.require(name.tenant(), name.table(), Access.READ);
        // A part is probed under its highest version, which would hide a lost one.
        engine.lookups().losses().refuse(name, minVersion);
        tables.renewTally(table);
        return table;
    }

    private void addKeysWithTables(Reads reads, RespParser command, int end, Grant grant) {
        byte[] bytes = command.array();
        Part part = null;
        for (int key = 1; key < end; key++) {
            AskedTable table = tables.startOf(bytes, command.start(key), command.length(key));
            if (table == null) {
                throw ErrorCode.INVALID_REQUEST.because(
                        "The key " + Problem.quote(command.text(key)) + " names no table. Write tenant/table:key.");
            }
            if (part == null || !part.table.equals(table)) {
                if (table.name != null) {
                    grant.require(table.name.tenant(), table.name.table(), Access.READ);
                }
                tables.renewTally(table);
                part = reads.partFor(table, 0);
            }
            int prefix = table.spelling.length + 1;
            reads.addKey(part, bytes, command.start(key) + prefix, command.length(key) - prefix);
        }
    }

    private static List<String> fields(RespParser command) {
        List<String> fields = new ArrayList<>(command.count() - 2);
        for (int index = 2; index < command.count(); index++) {
            fields.add(command.text(index));
        }
        return fields;
    }
}
