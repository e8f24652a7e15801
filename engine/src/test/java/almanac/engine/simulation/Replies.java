package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.protocol.UploadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks what writers are told: a version must be their own, and a refusal must have been true at some moment. */
final class Replies {
    /** An upload that so many builders have failed to finish is given up. */
    private static final int MAX_ATTEMPTS = 4;

    private final Auditor auditor;

    Replies(Auditor auditor) {
        this.auditor = auditor;
    }

    void committed(Ask ask, long version) {
        boolean existed = ask.intent instanceof Intent.Create(Model shape)
                && states(ask).anyMatch(table -> table.version() == version && table.hasShapeOf(shape));
        if (!existed) {
            assertThat(ask.commits).as("the versions of %s", ask).contains(version);
        }
        auditor.settle(ask, "version " + version);
    }

    /** The result of an upload, a restore or a dry run. */
    void uploaded(Ask ask, UploadResult result) {
        Ledger ledger = ask.ledger;
        Ask.Opening opening = ask.openings.stream()
                .filter(open -> open.upload() == result.upload())
                .findFirst()
                .orElseThrow(() -> new AssertionError("the result of another upload went to " + ask));
        if (ask.options().ruleOptions().mode() == RuleOptions.Mode.EDITS) {
            assertThat(result.base()).as("the base of %s", ask).isEqualTo(opening.base());
            assertThat(result.changes()).as("the changes of %s", ask).isEqualTo(ledger.changesOfExport(ask));
            assertThat(ask.commits.contains(result.version()))
                    .as("whether %s has the version that it was told", ask)
                    .isEqualTo(ask.makesVersion(result));
        } else if (ask.isDryRun() || result.inReview()) {
            assertThat(result.inReview()).isEqualTo(ask.options().reviews());
            assertThat(verdicts(ask, result.upload(), result.version())).anySatisfy(verdict -> {
                assertThat(verdict.must())
                        .as("what stands against the dry run %s", ask)
                        .isEmpty();
                verdict.replaced().check(result);
                verdict.replaced().check(result.preview());
            });
        } else {
            assertThat(ask.commits).as("the versions of %s", ask).contains(result.version());
            ledger.stepOf(result.version()).replaced().check(result);
        }
    }

    /** Of an upload that would be committed onto a version. */
    List<Ledger.Verdict> verdicts(Ask ask, long upload, long version) {
        return ask.openings.stream()
                .filter(opening -> opening.upload() == upload)
                .flatMap(opening -> ask.ledger
                        .stepsOf(version)
                        .boxed()
                        .flatMap(step -> ask.ledger.judge(ask, opening, step).stream()))
                .toList();
    }

    /** A refusal that is the outcome of the request's key. */
    void refused(Ask ask, ErrorCode code) {
        if (code == ErrorCode.UPLOAD_CLOSED) {
            assertThat(ask.options().reviews())
                    .as("only a review outlasts its request: %s", ask)
                    .isTrue();
        }
        checkJustified(ask, code);
        if (code != ErrorCode.IDEMPOTENCY_KEY_REUSED && !ask.isDryRun()) {
            auditor.settle(ask, code.code());
        } else if (auditor.isRemembered(ask.binding)) {
            assertThat(ask.commits).as("%s was refused, but has versions", ask).isEmpty();
        }
    }

    void checkJustified(Ask ask, ErrorCode code) {
        // A refusal that came before the file was read can't tell one file from another.
        boolean justified = code == ErrorCode.IDEMPOTENCY_KEY_REUSED
                ? ask.binding.asks.size() > 1
                : isJustified(ask, code)
                        || (ask.intent instanceof Intent.Replace
                                && ask.binding.asks.stream()
                                        .anyMatch(twin ->
                                                twin.intent instanceof Intent.Replace && isJustified(twin, code)));
        if (!justified) {
            throw new AssertionError("nothing justifies " + code + " for " + ask + ask.ledger.storyOfColumns());
        }
    }

    private boolean isJustified(Ask ask, ErrorCode code) {
        return switch (ask.intent) {
            case Batch batch ->
                states(ask).anyMatch(table -> refusalOf(table, batch) == code)
                        || (code == ErrorCode.ROW_CHANGED && hasEtagOfOtherColumns(ask.ledger, batch))
                        || (code == ErrorCode.RULE_VIOLATION
                                && ask.ledger.policies.stream()
                                        .skip(ask.firstPolicy)
                                        .anyMatch(policy ->
                                                states(ask).anyMatch(table -> new Gates(policy).refuse(batch, table))));
            case Intent.ChangeColumns _, Intent.UndoColumns _ ->
                IntStream.rangeClosed(ask.binding.firstStep, ask.ledger.lastStep())
                        .anyMatch(step -> refusalOf(() -> ask.ledger.columnsAfter(ask.intent, step)) == code
                                || (code == ErrorCode.CONFLICT && ask.ledger.mayRefuse(ask.intent, step)));
            case Intent.Create(Model shape) ->
                code == ErrorCode.TABLE_EXISTS
                        && states(ask).anyMatch(table -> table.exists() && !table.hasShapeOf(shape));
            case Intent.Drop _ ->
                code == ErrorCode.TABLE_NOT_FOUND && states(ask).anyMatch(table -> !table.exists());
            case Intent.Replace _, Intent.Restore _ -> isJustifiedForUpload(ask, code);
        };
    }

    private boolean isJustifiedForUpload(Ask ask, ErrorCode code) {
        Ledger ledger = ask.ledger;
        if (code == ErrorCode.UPLOAD_CLOSED) {
            return ask.binding.isAborted
                    || ledger.mayHaveIdled(ask.binding.sinceMillis)
                    || (ask.options().reviews() && ledger.isBeingPurged);
        }
        if (code == ErrorCode.TOO_LARGE) {
            return ask.attempts > MAX_ATTEMPTS;
        }
        if (code == ErrorCode.VERSION_EXPIRED && ledger.isOlderThanHistory(ask.binding.sinceMillis)) {
            return true;
        }
        for (int step = ledger.lastStep(); step >= ask.binding.firstStep; step--) {
            List<Ask.Opening> openings = new ArrayList<>(ask.openings);
            if (openings.isEmpty()) {
                long version = ledger.since(step).findFirst().orElseThrow().version();
                openings.add(ask.opening(
                        0,
                        Objects.requireNonNullElse(ask.options().base(), version),
                        version,
                        Long.MAX_VALUE,
                        Upgrader.NEW));
            }
            for (Ask.Opening opening : openings) {
                for (Ledger.Verdict verdict : ledger.judge(ask, opening, step)) {
                    boolean beforeItOpened =
                            ask.options().base() == null && verdict.must().contains(ErrorCode.INVALID_BASE);
                    if (!beforeItOpened
                            && (verdict.must().contains(code) || verdict.may().contains(code))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean hasEtagOfOtherColumns(Ledger ledger, Batch batch) {
        Readers.Seen seen = batch.steps().getFirst().expected();
        return seen != null && seen.version() < ledger.columnsChangedAt;
    }

    private static Stream<Model> states(Ask ask) {
        return ask.ledger.since(ask.binding.firstStep);
    }

    private static ErrorCode refusalOf(Model table, Batch batch) {
        return refusalOf(() -> table.edit(0, batch.steps()));
    }

    private static ErrorCode refusalOf(Runnable write) {
        try {
            write.run();
            return null;
        } catch (AlmanacException e) {
            return e.code();
        }
    }
}
