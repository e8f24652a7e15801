package almanac.checker.verify;

import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Intent;
import almanac.checker.record.Request.Options;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * All attempts under one idempotency key, reduced to their outcome.
 *
 * @param startMicros when its first attempt was sent
 * @param endMicros when its outcome was first heard
 * @param result the reply of a success, or the error of a refusal
 * @param openedMicros by when its base, if it has one, was fixed
 */
record Write(String name, Request request, long startMicros, long endMicros, long openedMicros, JsonNode result) {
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

    Options options() {
        return switch (request) {
            case Request.Upload upload -> upload.options();
            case Request.Restore restore -> restore.options();
            case Request.Undo undo -> new Options(undo.version(), "rebase");
            default -> Options.NONE;
        };
    }

    /** Checks that the calls agree, and gives their outcome unless they have none that could touch the table. */
    static Optional<Write> of(List<Call> unordered, Report report) {
        List<Call> calls = unordered.stream()
                .sorted(Comparator.comparingLong(Call::endMicros))
                .toList();
        Call first =
                calls.stream().min(Comparator.comparingLong(Call::startMicros)).orElseThrow();
        String name = first.table() + "/" + first.key();
        long goAheadMicros = first.reply().path("go_ahead_micros").asLong(Long.MAX_VALUE);
        Call opened = null;
        Write write = null;
        for (Call call : calls.stream().filter(Call::settled).toList()) {
            if (call.step() == Step.REUSE) {
                Write earlier = write;
                report.check(
                        Promise.KEY_REUSE,
                        call.code().equals("idempotency_key_reused")
                                || earlier != null
                                        && earlier.refusedUnread(calls)
                                        && earlier.code().equals(call.code()),
                        () -> call + " after " + earlier);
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
                Write told = new Write(
                        name, first.request(), first.startMicros(), call.endMicros(), openedMicros, outcome(call));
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
        Intent intent = first.request() instanceof Request.Upload upload ? upload.intent() : Intent.COMMIT;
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
        if (outcome != null && intent != Intent.COMMIT && !outcome.refused()) {
            report.check(Promise.REFUSALS, intent == Intent.DRY_RUN, () -> "Should have been refused: " + outcome);
            return Optional.empty();
        }
        return Optional.ofNullable(outcome);
    }

    /** An upload that was refused, and whose file broke off or took over 2 s more, may have bound only its options. */
    private boolean refusedUnread(List<Call> calls) {
        return request instanceof Request.Upload
                && refused()
                && calls.stream()
                        .anyMatch(call -> call.startMicros() < endMicros
                                && (call.status() == 0
                                        || call.step() == Step.CUT
                                        || call.endMicros() - call.startMicros() > 2_000_000));
    }

    private boolean agreesWith(Write other) {
        return code().equals(other.code()) && (refused() || version() == other.version() && base() == other.base());
    }

    /** What a settled call says of the outcome, or a missing node. */
    private static JsonNode outcome(Call call) {
        JsonNode reply = call.reply();
        JsonNode nothing = MissingNode.getInstance();
        return switch (call.step()) {
            case WRITE -> call.status() == 200 ? reply : reply.path("error");
            case OPEN -> reply.path("error");
            // That an upload has ended doesn't say how. The poll that follows does.
            case PART, ACCEPT -> call.code().equals("upload_closed") ? nothing : reply.path("error");
            case POLL ->
                reply.hasNonNull("result")
                        ? reply.path("result")
                        : reply.hasNonNull("error") ? reply.path("error") : nothing;
            default -> nothing;
        };
    }
}
