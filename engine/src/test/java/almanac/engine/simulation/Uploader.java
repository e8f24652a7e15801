package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.catalog.Ids;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.core.Role;
import almanac.engine.port.Body;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.Rebased;
import almanac.engine.upload.UploadLog;
import almanac.format.rule.Fate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A client that uploads, in one request and in parts, and restores and undoes. */
final class Uploader {
    private final Workload work;
    private final Dice dice;
    private final Life life;
    private final Client client;
    private final List<Machine> builders;
    private final Map<Ledger, ColumnChanger> changers = new HashMap<>();

    Uploader(Workload work) {
        this.work = work;
        this.dice = work.dice;
        this.life = work.cluster.outside;
        this.client = work.client;
        this.builders = work.cluster.with(Role.BUILD);
    }

    void step() {
        Ledger ledger = work.anyTable();
        if (dice.chance(work.isNightly ? 0.04 : 0.15)) {
            // Beside the next upload, or before it.
            CompletableFuture<?> changed = life.spawn(() -> {
                life.sleep(dice.spread(300));
                return changeColumns(ledger);
            });
            life.awaitDone(changed, dice.oneOf(0, 2000));
        }
        if (dice.chance(work.hasFeeds ? 0.02 : work.isNightly ? 0.05 : 0.2)) {
            restore(ledger);
            return;
        }
        Intent.Replace replace = (work.isNightly || work.hasFeeds) && dice.chance(0.85)
                ? new NightlyFiles(work).next(ledger)
                : dice.chance(0.3)
                        ? work.anyMerge(ledger)
                        : dice.chance(0.2) ? work.anyChangedExport(ledger) : work.anyUpload(ledger);
        send(ledger, replace);
    }

    /** In one request, so that it adds no uploads that are left open. */
    void sendNightlyFile() {
        Ledger ledger = work.anyTable();
        send(ledger, new NightlyFiles(work).next(ledger), 1);
    }

    void sendOldFile() {
        Ledger ledger = work.anyTable();
        send(ledger, work.anyOldFile(ledger));
    }

    private void send(Ledger ledger, Intent.Replace replace) {
        send(ledger, replace, 0.5);
    }

    private void send(Ledger ledger, Intent.Replace replace, double chanceOfOneRequest) {
        Ask ask = work.auditor.ask(ledger, replace);
        UploadResult result = dice.chance(chanceOfOneRequest) ? inOneRequest(ask, replace) : inParts(ask, replace);
        if (result != null && result.inReview()) {
            if (dice.chance(0.3)) {
                checkReport(ask, result);
            }
            result = new Reviewer(work, ask, result.upload()).decide();
        }
        if (result != null && dice.chance(0.5)) {
            checkReport(ask, result);
        }
        if (result != null
                && ask.makesVersion(result)
                && dice.chance(!work.hasFeeds ? 0.25 : ask.isMerge() || result.first() != null ? 0.04 : 0.7)) {
            life.sleep(dice.spread(dice.oneOf(2000, 2000, 15_000)));
            undo(ledger, result);
        }
    }

    private UploadResult inOneRequest(Ask ask, Intent.Replace replace) {
        if (!ask.isDryRun()) {
            work.remember(ask);
        }
        if (dice.chance(0.25)) {
            life.awaitDone(
                    client.once("cut " + ask.caller.token(), builders, sending(ask, replace, true), checking(ask)),
                    5000);
            life.sleep(dice.spread(2000));
        }
        if (dice.chance(0.15)) {
            client.once("twin " + ask.caller.token(), builders, sending(ask, replace, false), checking(ask));
        }
        if (dice.chance(0.1) && !ask.isDryRun()) {
            Intent.Replace other = work.withAnotherRow(replace);
            Ask reuse = work.auditor.ask(ask.ledger, ask.binding, other);
            life.after(
                    1000 * dice.spread(1000),
                    () -> client.once(
                            "reuse " + reuse.caller.token(), builders, sending(reuse, other, false), checking(reuse)));
        }
        return client.write("replace " + ask.caller.token(), builders, sending(ask, replace, false), checking(ask))
                .value();
    }

    private Function<Engine, UploadResult> sending(Ask ask, Intent.Replace replace, boolean cut) {
        return engine -> engine.builder()
                .uploads()
                .replace(
                        ask.table(),
                        ask.caller,
                        replace.options(),
                        body(replace.parts().getFirst(), cut),
                        Encoding.PLAIN);
    }

    private Consumer<Client.Reply<UploadResult>> checking(Ask ask) {
        return reply -> {
            if (reply.refusal() != null) {
                work.replies.refused(ask, reply.refusal());
                return;
            }
            work.replies.uploaded(ask, reply.value());
            if (ask.makesVersion(reply.value())) {
                work.replies.committed(ask, reply.value().version());
            }
        };
    }

    private UploadResult inParts(Ask ask, Intent.Replace replace) {
        List<Csv> parts = replace.parts();
        parts.addAll(work.split(parts.removeFirst()));
        Outcome.Opened opened = client.write(
                        "open " + ask.caller.token(),
                        builders,
                        engine -> engine.builder().parts().open(ask.table(), ask.caller, replace.options()),
                        reply -> {
                            if (reply.refusal() == null) {
                                work.auditor.settle(
                                        ask, "upload " + reply.value().upload());
                            } else {
                                work.replies.refused(ask, reply.refusal());
                            }
                        })
                .value();
        if (opened == null) {
            return null;
        }
        if (ask.isMerge() && dice.chance(0.3)) {
            // So that later merges overtake it.
            life.sleep(dice.spread(3000));
        }
        InParts upload = new InParts(ask, opened.upload());
        boolean saved = dice.shuffled(IntStream.range(0, parts.size()).boxed().toList()).stream()
                .allMatch(index -> upload.send(parts, index));
        if (dice.chance(0.15)) {
            life.after(1000 * dice.spread(300), upload::abort);
        }
        // Otherwise it is left idle, for the cleaner.
        return saved && dice.chance(0.95) ? upload.commit(parts.size()) : null;
    }

    private void restore(Ledger ledger) {
        long latest = ledger.now().version();
        long version = Math.max(1, latest + 2 - dice.spread(latest + 2));
        Intent.Restore restore = new Intent.Restore(
                version,
                dice.chance(0.3) ? work.anyBase(ledger.now()) : null,
                dice.oneOf(null, null, false, true),
                false);
        Ask ask = work.auditor.ask(ledger, restore);
        work.remember(ask);
        client.write(
                "restore " + ask.caller.token(),
                builders,
                engine -> engine.builder()
                        .uploads()
                        .restore(ask.table(), ask.caller, version, restore.base(), restore.refuse()),
                checking(ask));
    }

    boolean changeColumns(Ledger ledger) {
        ColumnChanger changer = changers.computeIfAbsent(ledger, _ -> new ColumnChanger(dice));
        Ask ask = work.auditor.ask(ledger, changer.next(ledger.now()));
        client.once("columns " + ask.caller.token(), builders, engine -> Scene.changeColumns(engine, ask), reply -> {
            if (reply.refusal() == null) {
                work.replies.committed(ask, reply.value().version());
                changer.note(reply.value());
            } else {
                work.replies.refused(ask, reply.refusal());
            }
        });
        return true;
    }

    private void undo(Ledger ledger, UploadResult upload) {
        Ask ask = work.auditor.ask(ledger, new Intent.Restore(upload.version() - 1, upload.version(), false, true));
        long endedSince = ledger.stepOf(upload.version()).sinceMillis();
        client.write(
                "undo " + ask.caller.token(),
                builders,
                engine -> engine.builder().uploads().undo(ask.table(), ask.caller, upload.upload()),
                reply -> {
                    if (reply.refusal() != ErrorCode.UPLOAD_NOT_FOUND
                            || (!ask.commits.isEmpty() && work.auditor.isRemembered(ask.binding))
                            || !isOlderThan(endedSince, work.cluster.settings.idempotencyMillis())) {
                        checking(ask).accept(reply);
                    }
                });
    }

    /** The listed rows add up to the counts, and show what the table has after the upload. */
    private void checkReport(Ask ask, UploadResult result) {
        Function<Engine, List<UploadLog.ReportedRow>> read = engine -> {
            List<UploadLog.ReportedRow> rows = new ArrayList<>();
            String cursor = null;
            do {
                String from = cursor;
                Page<UploadLog.ReportedRow> page = Readers.charged(
                        engine,
                        charge -> engine.builder().log().report(ask.table(), result.upload(), from, 16, charge));
                rows.addAll(page.items());
                cursor = page.next();
            } while (cursor != null);
            return rows;
        };
        client.once("report " + ask.caller.token(), builders, read, reply -> {
            // The report of a review lasts only as long as that.
            if (result.inReview() && (reply.refusal() != null || !isInReview(result))) {
                return;
            }
            if (reply.refusal() != null) {
                assertThat(ask.ledger.isOlderThanHistory(ask.binding.sinceMillis)
                                || !work.auditor.isRemembered(ask.binding)
                                || (ask.isDryRun()
                                        ? ask.ledger.purgedStep > ask.binding.firstStep
                                        : ask.ledger.mayHaveLeftHistory(result.version() - 1)))
                        .as("%s for the report of %s", reply.refusal(), ask)
                        .isTrue();
                return;
            }
            Function<Predicate<Fate>, Long> count = kind -> reply.value().stream()
                    .map(UploadLog.ReportedRow::fate)
                    .filter(kind)
                    .count();
            assertThat(new Rebased.Counts(
                            count.apply(Fate::rebased),
                            count.apply(Fate::kept),
                            count.apply(Fate::overwritten),
                            count.apply(Fate::clashed),
                            count.apply(Fate::settled)))
                    .isEqualTo(result.edits());
            assertThat(List.of(count.apply(Fate::keptMerged), count.apply(Fate::overwrittenMerged)))
                    .as("the listed merged rows of %s", ask)
                    .isEqualTo(List.of(
                            result.mergedRows().kept(), result.mergedRows().overwritten()));
            if (result.preview() == null) {
                reply.value().forEach(row -> checkListed(ask.ledger.stepOf(result.version()), row));
            }
        });
    }

    private boolean isInReview(UploadResult result) {
        Upload upload = work.cluster.pointers.get(Upload.FAMILY, Ids.text(result.upload()));
        return upload != null && upload.progress().state() == Upload.State.IN_REVIEW;
    }

    private static void checkListed(Ledger.Step step, UploadLog.ReportedRow row) {
        Fate fate = row.fate();
        Map<String, String> after = Model.row(
                row.schema(), fate.after() == null ? null : fate.after().texts());
        if (fate.keptMerged() || fate.overwrittenMerged()) {
            Merging merging = step.replaced().merging;
            assertThat(fate.keptMerged() ? merging.kept() : merging.overwritten())
                    .contains(row.key());
            assertThat(after).isEqualTo(step.replaced().incoming.file().get(row.key()));
            assertThat(fate.before()).isNotEqualTo(fate.after());
        } else {
            assertThat(after).isEqualTo(step.table().rows().get(row.key()));
        }
    }

    private Body body(Csv file, boolean cut) {
        return file.body(life, dice.oneOf(1, 30, work.isNightly ? 30 : 600), cut);
    }

    private boolean isOlderThan(long sinceMillis, long ageMillis) {
        return life.world.nowMillis() - sinceMillis >= ageMillis;
    }

    /** An open upload in parts. */
    private final class InParts {
        private final Ask ask;
        private final long id;

        private String end;

        InParts(Ask ask, long id) {
            this.ask = ask;
            this.id = id;
        }

        /**
         * Sometimes sends other rows first. If that try's outcome is open, it may yet land, so those rows stay. If they
         * were saved, they come again after their correction, and must change nothing.
         */
        boolean send(List<Csv> parts, int index) {
            Csv real = parts.get(index);
            if (!dice.chance(0.25) || real.ragged()) {
                return put("part", sending(real, index, "only")).refusal() == null;
            }
            Csv first =
                    new Csv(real.header(), real.rows().subList(0, real.rows().size() / 2), false);
            Function<Engine, Long> mistake = sending(first, index, "first");
            CompletableFuture<Client.Reply<Long>> tried =
                    client.once("part " + ask.caller.token(), builders, mistake, this::checkPart);
            if (!life.awaitDone(tried, 3000) || tried.join() == null) {
                parts.set(index, first);
                return put("part", mistake).refusal() == null;
            }
            boolean corrected = put("part", sending(real, index, "correction")).refusal() == null;
            if (tried.join().refusal() != null) {
                return corrected;
            }
            Client.Reply<Long> late = put("late-part", mistake);
            if (!work.auditor.isRemembered(ask.binding)) {
                return false;
            }
            assertThat(late).as("a late retry of a part of %s", ask).isEqualTo(tried.join());
            return corrected;
        }

        private Client.Reply<Long> put(String what, Function<Engine, Long> request) {
            return client.untilAnswered(what + " " + ask.caller.token(), builders, request, this::checkPart);
        }

        private Caller caller(String step) {
            return new Caller(ask.caller.token(), ask.binding.key + "-" + step);
        }

        UploadResult commit(int parts) {
            Caller caller = caller("commit");
            boolean waits = dice.chance(0.8);
            Function<Engine, UploadResult> request = engine -> {
                if (waits) {
                    return engine.builder().parts().commitAndWait(ask.table(), caller, id, parts);
                }
                engine.builder().parts().commit(ask.table(), caller, id, parts);
                return null;
            };
            return client.write("commit " + ask.caller.token(), builders, request, reply -> {
                        if (waits || reply.refusal() != null) {
                            ended(reply.value(), reply.refusal());
                        }
                    })
                    .value();
        }

        void abort() {
            ask.binding.isAborted = true;
            client.once(
                    "abort " + ask.caller.token(),
                    builders,
                    engine -> engine.builder().parts().abort(ask.table(), caller("abort"), id),
                    reply -> {
                        Outcome.Ended ended = reply.value();
                        ended(
                                ended == null ? null : ended.result(),
                                ended == null
                                        ? reply.refusal()
                                        : ended.problem() == null
                                                ? null
                                                : ended.problem().code());
                    });
        }

        private Function<Engine, Long> sending(Csv part, int index, String which) {
            return engine -> engine.builder()
                    .parts()
                    .putPart(
                            ask.table(),
                            caller(which + index),
                            id,
                            index + 1,
                            body(part, dice.chance(0.05)),
                            Encoding.PLAIN);
        }

        /** A try that comes late finds the upload closed, however it ended. */
        private void checkPart(Client.Reply<Long> reply) {
            if (reply.refusal() != null
                    && reply.refusal() != ErrorCode.UPLOAD_CLOSED
                    && !isForgotten(reply.refusal())) {
                work.replies.checkJustified(ask, reply.refusal());
            }
        }

        private void ended(UploadResult result, ErrorCode refusal) {
            if (isForgotten(refusal)) {
                return;
            }
            if (result != null) {
                work.replies.uploaded(ask, result);
            } else {
                work.replies.checkJustified(ask, refusal);
            }
            if (result != null && result.inReview()) {
                return;
            }
            String outcome = result != null ? "version " + result.version() : refusal.code();
            assertThat(outcome).as("the end of %s", ask).isEqualTo(Objects.requireNonNullElse(end, outcome));
            end = outcome;
            if (result == null) {
                work.atTheEnd(() -> assertThat(ask.commits)
                        .as("%s was refused, but has versions", ask)
                        .isEmpty());
            }
        }

        private boolean isForgotten(ErrorCode refusal) {
            return refusal == ErrorCode.UPLOAD_NOT_FOUND && !work.auditor.isRemembered(ask.binding);
        }
    }
}
