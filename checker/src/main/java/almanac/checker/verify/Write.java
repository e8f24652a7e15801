package almanac.checker.verify;

import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Json;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Edit;
import almanac.checker.record.Request.Intent;
import almanac.checker.record.Request.Options;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * All attempts under one idempotency key, reduced to their outcome.
 *
 * @param startMicros when its first attempt was sent, but for those that got 429 and so wrote nothing. An upload's may have fixed its base
 * @param endMicros when its outcome was first heard
 * @param result the reply of a success, or the error of a refusal
 * @param openedBase the base that its opening was answered with, or -1
 * @param openedMicros by when its base, if it has one, was fixed
 */
record Write(
        String name,
        Request request,
        long startMicros,
        long endMicros,
        long openedBase,
        long openedMicros,
        JsonNode result) {
    static final String ABORTED = "aborted";

    /** How long a node waits for the rest of a file that it has refused. */
    private static final long REST_OF_FILE_MICROS = 2_000_000;

    long version() {
        return result.path("version").asLong(-1);
    }

    String code() {
        return result.path("code").asString("");
    }

    boolean refused() {
        return !code().isEmpty();
    }

    long base() {
        return result.path("base").asLong(-1);
    }

    long count(String field) {
        return result.path(field).asLong(-1);
    }

    /** Whether its result only tells what a commit would do. */
    boolean dryRun() {
        return isInReview(result) || (request instanceof Request.Upload upload && upload.intent() == Intent.DRY_RUN);
    }

    static boolean isInReview(JsonNode reply) {
        return reply.path("state").asString("").equals("in_review");
    }

    /** An upload as it came into review, but set against a version that may be later. */
    static Write inReview(Call opening, long version) {
        ObjectNode reply = ((ObjectNode) opening.reply().deepCopy()).put("version", version);
        return new Write(
                name(opening),
                opening.request(),
                opening.startMicros(),
                opening.endMicros(),
                -1,
                opening.endMicros(),
                reply);
    }

    Stream<Edit> edits() {
        return request instanceof Request.Edits batch ? batch.edits().stream() : Stream.empty();
    }

    boolean editsBeyond(List<String> columns) {
        return edits().anyMatch(edit ->
                edit.row() != null && !columns.containsAll(edit.row().keySet()));
    }

    Options options() {
        return switch (request) {
            case Request.Upload upload -> upload.options();
            case Request.Restore restore -> restore.options();
            case Request.Undo undo -> new Options(undo.version(), "rebase");
            default -> Options.NONE;
        };
    }

    static String name(Call attempt) {
        return attempt.table() + "/" + attempt.key();
    }

    static Intent intent(Call attempt) {
        return attempt.request() instanceof Request.Upload upload ? upload.intent() : Intent.COMMIT;
    }

    /** Checks that the calls agree, and gives their outcome unless they have none that could touch the table. */
    static Optional<Write> of(List<Call> unordered, Report report) {
        List<Call> calls = unordered.stream()
                .sorted(Comparator.comparingLong(Call::endMicros))
                .toList();
        Call first =
                calls.stream().min(Comparator.comparingLong(Call::startMicros)).orElseThrow();
        String name = name(first);
        long startMicros = calls.stream()
                .filter(call -> call.status() != 429 || call.request() instanceof Request.Upload)
                .mapToLong(Call::startMicros)
                .min()
                .orElse(first.startMicros());
        long goAheadMicros = first.reply().path("go_ahead_micros").asLong(Long.MAX_VALUE);
        Call opened = null;
        Write write = null;
        for (Call call : calls.stream().filter(Call::settled).toList()) {
            if (call.step() == Step.REUSE) {
                checkReuse(call, write, calls, report);
            } else if (call.step() == Step.CUT && call.status() == 200) {
                report.check(Promise.REFUSALS, false, () -> "Half a file was taken for a whole one: " + call);
            } else if (call.step() == Step.OPEN && call.status() == 200) {
                Call earlier = opened;
                if (earlier == null) {
                    opened = call;
                } else {
                    report.check(
                            Promise.ONE_OUTCOME, earlier.reply().equals(call.reply()), () -> earlier + " then " + call);
                }
            } else if (!outcome(call).isMissingNode()) {
                long openedMicros = Math.min(goAheadMicros, (opened == null ? call : opened).endMicros());
                long openedBase =
                        opened == null ? -1 : opened.reply().path("base").asLong();
                Write told = new Write(
                        name, first.request(), startMicros, call.endMicros(), openedBase, openedMicros, outcome(call));
                Write earlier = write;
                if (earlier == null) {
                    write = told;
                } else {
                    report.check(Promise.ONE_OUTCOME, earlier.agreesWith(told), () -> earlier + " then " + call);
                }
            }
        }
        Write outcome = write;
        if (opened != null && outcome != null && !outcome.refused()) {
            long base = opened.reply().path("base").asLong();
            report.check(Promise.ONE_OUTCOME, outcome.base() == base, () -> "Opened at base " + base + ": " + outcome);
        }
        Intent intent = intent(first);
        if (intent != Intent.GIVE_UP) {
            boolean accepted = calls.stream().anyMatch(call -> call.status() == 202);
            report.check(
                    accepted ? Promise.UPLOADS_END : Promise.WRITES_END,
                    outcome != null,
                    () -> name + " is still open: " + calls.getLast());
        }
        if (calls.stream().anyMatch(call -> !call.settled())) {
            report.saw("writes with an attempt left open");
        }
        for (Call abort : calls.stream()
                .filter(call -> call.step() == Step.ABORT && call.settled())
                .toList()) {
            boolean honest = abort.status() == 200
                    ? outcome == null || outcome.refused()
                    : intent == Intent.GIVE_UP
                            || outcome != null && !outcome.code().equals(ABORTED);
            report.check(Promise.ONE_OUTCOME, honest, () -> abort + " but " + outcome);
        }
        if (outcome != null && !outcome.refused() && (intent == Intent.BROKEN_FILE || intent == Intent.GIVE_UP)) {
            report.check(Promise.REFUSALS, false, () -> "Should have been refused: " + outcome);
            return Optional.empty();
        }
        return Optional.ofNullable(outcome);
    }

    /**
     * A refusal stands for any file only if the rest of the first one kept a node waiting for 2 s. An attempt that ended
     * sooner, answered or cut short, can't have done that.
     */
    private static void checkReuse(Call reuse, @Nullable Write first, List<Call> calls, Report report) {
        boolean excepted = first != null
                && first.request() instanceof Request.Upload
                && first.refused()
                && first.code().equals(reuse.code())
                && calls.stream()
                        .anyMatch(call -> call.startMicros() < first.endMicros()
                                && call.endMicros() - call.startMicros() >= REST_OF_FILE_MICROS);
        if (excepted) {
            report.saw("keys that stood for a slow upload's options alone");
        }
        report.check(
                Promise.KEY_REUSE,
                excepted || reuse.code().equals("idempotency_key_reused"),
                () -> reuse + " after " + first);
    }

    boolean agreesWith(Write other) {
        return code().equals(other.code())
                && (refused()
                        || Stream.of(
                                        "version",
                                        "base",
                                        "upload",
                                        "rows",
                                        "rebased_edits",
                                        "kept_edits",
                                        "clashes",
                                        "overwritten_edits",
                                        "settled_edits",
                                        "kept_merged_rows",
                                        "overwritten_merged_rows",
                                        "superseded_rows")
                                .allMatch(field -> result.path(field).equals(other.result.path(field))));
    }

    /** What a settled call says of the outcome, or a missing node. */
    private static JsonNode outcome(Call call) {
        JsonNode reply = call.reply();
        JsonNode nothing = MissingNode.getInstance();
        return switch (call.step()) {
            case WRITE -> call.status() == 200 ? reply : reply.path("error");
            case OPEN -> reply.path("error");
            // That an upload has ended doesn't say how. The poll that follows does.
            case CUT, PART, ACCEPT -> call.code().equals("upload_closed") ? nothing : reply.path("error");
            case POLL ->
                reply.path("state").asString("").equals(ABORTED)
                        ? Json.MAPPER.valueToTree(Map.of("code", ABORTED))
                        : reply.hasNonNull("result")
                                ? reply.path("result")
                                : reply.hasNonNull("error") ? reply.path("error") : nothing;
            default -> nothing;
        };
    }
}
