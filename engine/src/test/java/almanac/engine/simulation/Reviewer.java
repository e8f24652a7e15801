package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.catalog.Ids;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import almanac.engine.upload.Reviews;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A client that looks at an upload in review while others write, and then approves it, rejects it or walks away. */
final class Reviewer {
    private final Workload work;
    private final Dice dice;
    private final Ask ask;
    private final long id;
    private final List<Machine> builders;
    private String end;

    Reviewer(Workload work, Ask ask, long id) {
        this.work = work;
        this.dice = work.dice;
        this.ask = ask;
        this.id = id;
        this.builders = work.cluster.with(Role.BUILD);
    }

    /** Returns the result of its commit, or null. */
    UploadResult decide() {
        for (int looks = dice.below(4); looks > 0; looks--) {
            work.cluster.outside.sleep(dice.spread(dice.oneOf(500, 500, 6000)));
            work.cluster.outside.awaitDone(dice.chance(0.6) ? lookUp() : export(), dice.spread(3000));
        }
        if (dice.chance(0.15)) {
            work.cluster.outside.after(1000 * dice.spread(100), this::reject);
        }
        if (dice.chance(0.1)) {
            work.client.once("approve " + ask.caller.token(), builders, approving("twin"), this::ended);
        }
        return dice.chance(0.9)
                ? work.client
                        .write("approve " + ask.caller.token(), builders, approving("approve"), this::ended)
                        .value()
                : null;
    }

    private Function<Engine, UploadResult> approving(String step) {
        return engine -> engine.builder().reviews().approve(ask.table(), caller(step), id);
    }

    private void reject() {
        ask.binding.isAborted = true;
        work.client.once(
                "reject " + ask.caller.token(),
                builders,
                engine -> engine.builder()
                        .parts()
                        .abort(ask.table(), caller("reject"), id)
                        .orThrow(),
                this::ended);
    }

    private CompletableFuture<?> lookUp() {
        List<String> keys = Stream.generate(work::anyKey).limit(dice.spread(30)).toList();
        long earliest = ask.ledger.now().version();
        return work.client.once(
                "review-lookup " + ask.caller.token(),
                builders,
                engine -> Readers.charged(
                        engine, charge -> engine.builder().reviews().lookup(ask.table(), "", id, keys, charge)),
                reply -> check(
                        reply,
                        earliest,
                        Reviews.Rows::version,
                        (found, table) -> assertThat(found.rows().stream().map(Model::fold))
                                .as("the rows of %s", keys)
                                .isEqualTo(keys.stream()
                                        .map(key ->
                                                table.withKey(key, table.rows().get(key)))
                                        .toList())));
    }

    private CompletableFuture<?> export() {
        long earliest = ask.ledger.now().version();
        Function<Engine, Export> read = engine -> {
            Export export = new Export(work.cluster.outside, 0);
            export.readReview(engine, ask.table(), id);
            return export;
        };
        return work.client.once(
                "review-export " + ask.caller.token(),
                builders,
                read,
                reply -> check(
                        reply,
                        earliest,
                        export -> export.version,
                        (export, table) -> assertThat(export.rows.stream().map(Model::fold))
                                .containsExactlyInAnyOrderElementsOf(table.rows().entrySet().stream()
                                        .map(row -> table.withKey(row.getKey(), row.getValue()))
                                        .toList())));
    }

    /** An edit that would refuse the approval needn't refuse a lookup of other keys. */
    private <T> void check(
            Client.Reply<T> reply, long earliest, ToLongFunction<T> versionOf, BiConsumer<T, Model> shows) {
        if (reply.refusal() != null) {
            Upload upload = work.cluster.pointers.get(Upload.FAMILY, Ids.text(id));
            boolean isOver = upload == null || upload.progress().state() != Upload.State.IN_REVIEW;
            if (!(isOver && reply.refusal() == ErrorCode.UPLOAD_CLOSED) && !isForgotten(reply.refusal())) {
                work.replies.checkJustified(ask, reply.refusal());
            }
            return;
        }
        long version = versionOf.applyAsLong(reply.value());
        assertThat(version).as("the version of a look at %s", ask).isGreaterThanOrEqualTo(earliest);
        assertThat(work.replies.verdicts(ask, id, version))
                .as("a look at %s, at version %d", ask, version)
                .anySatisfy(verdict -> {
                    if (!verdict.must().equals(Set.of(ErrorCode.CONFLICT))
                            || verdict.replaced() == null
                            || !verdict.replaced().meeting.mustConflict()) {
                        assertThat(verdict.must()).isEmpty();
                        shows.accept(reply.value(), verdict.replaced().result());
                    }
                });
    }

    private void ended(Client.Reply<UploadResult> reply) {
        if (isForgotten(reply.refusal())) {
            return;
        }
        if (reply.refusal() == null) {
            assertThat(reply.value().inReview()).isFalse();
            work.replies.uploaded(ask, reply.value());
        } else {
            work.replies.checkJustified(ask, reply.refusal());
            work.atTheEnd(() -> assertThat(ask.commits.isEmpty() || ask.openings.size() > 1)
                    .as("%s was refused, but has versions", ask)
                    .isTrue());
        }
        String outcome = reply.refusal() == null
                ? "version " + reply.value().version()
                : reply.refusal().code();
        end = Objects.requireNonNullElse(end, outcome);
        assertThat(outcome).as("the end of %s", ask).isEqualTo(end);
    }

    private boolean isForgotten(ErrorCode refusal) {
        return refusal == ErrorCode.UPLOAD_NOT_FOUND && !work.auditor.isRemembered(ask.binding);
    }

    private Caller caller(String step) {
        return new Caller(ask.caller.token(), ask.binding.key + "-" + id + "-" + step);
    }
}
