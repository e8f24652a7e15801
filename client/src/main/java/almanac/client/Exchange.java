package almanac.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries one call to its outcome, on the caller's thread. A failed attempt is followed by one on another node. A silent
 * attempt stays open while the next is sent, and the first final answer wins: the idempotency key makes them one write.
 * Only so many calls are sent again at a time, or an outage would end with several attempts of every call to work off.
 * Calls that keep failing share a {@link RetryBudget}.
 * A lengthy call's attempt is given up when its node stops answering probes. Behind a load balancer another node may be
 * answering those, so a read that stays silent for very long gets a further attempt. A write has one at a time, which is
 * also given up once no node has it.
 */
final class Exchange {
    private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** The deadline may be shorter than one attempt at an upload, which still deserves a few. */
    private static final int LENGTHY_ATTEMPTS = 3;

    /** A part is quickly sent again, so its builder counts as frozen after only this many times the patience. */
    private static final int PART_FROZEN_FACTOR = 3;

    private record Attempt(
            HttpNode node, long sentAtNanos, CompletableFuture<Response> reply, Crew.@Nullable Turn turn) {}

    private final Transport transport;
    private final Call call;
    private final long allowedNanos;
    private final List<HttpNode> tried = new ArrayList<>();
    private final List<Attempt> open = new ArrayList<>();
    private final Set<HttpNode> tooSmall = new HashSet<>();
    private final BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
    private long deadlineNanos;
    private long patienceNanos;
    private long readPatienceNanos;
    private long lastSentNanos;
    private long pauseNanos = FIRST_PAUSE_NANOS;
    private long nextAttemptNanos = System.nanoTime();
    private int copiesBehind;
    private int deadEnds;
    private int lostAttempts;
    private @Nullable Whereabouts whereabouts;
    private boolean mayHaveLanded;
    private boolean wasDamaged;
    private boolean isResending;
    private Problem last = Problem.noReply("No node answered in time. Check that the cluster is up.");

    Exchange(Transport transport, Call call, ClientOptions options) {
        this.transport = transport;
        this.call = call;
        this.allowedNanos = options.deadline().toNanos();
        this.deadlineNanos = System.nanoTime() + allowedNanos;
        this.patienceNanos = options.patience().toNanos();
        this.readPatienceNanos = HttpNode.STALLED_FACTOR * patienceNanos;
    }

    Response run() {
        if (transport.isClosed()) {
            throw new RefusedException(Problem.closed());
        }
        TableName turnOf = null;
        try {
            transport.tenantIds().tie(call);
            JsonTree saved = saveAmongOthers();
            if (saved != null) {
                return Response.saved(saved);
            }
            turnOf = awaitTurn();
            while (true) {
                long waitNanos = advance(System.nanoTime());
                Attempt attempt = Waits.of(() -> ended.poll(waitNanos, TimeUnit.NANOSECONDS));
                if (transport.isClosed()) {
                    last = Problem.closed();
                    throw giveUp();
                }
                if (attempt != null && open.remove(attempt)) {
                    Response success = judge(attempt);
                    if (success != null) {
                        return success;
                    }
                }
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            last = Problem.interrupted();
            throw giveUp();
        } finally {
            Optional.ofNullable(turnOf).ifPresent(transport.editTurns()::end);
            endResending();
            open.forEach(Exchange::abandon);
            Optional.ofNullable(call.payload()).ifPresent(Payload::discard);
        }
    }

    /** Null unless it is an edit that would have had to wait, and was saved together with others that did. */
    private @Nullable JsonTree saveAmongOthers() throws InterruptedException {
        TableName table = call.edited();
        TableEdit edit = table != null && transport.editTurns().areTaken(table) ? call.asOneOfMany() : null;
        if (edit == null) {
            return null;
        }
        EditBacklog.Member member = new EditBacklog.Member(edit);
        transport.editBacklog().send(edit.table(), member, deadlineNanos, shared -> {
            shared.actFor(transport.options().actor());
            Exchange exchange = new Exchange(transport, shared, transport.options());
            exchange.deadlineNanos = deadlineNanos;
            return exchange.run().json();
        });
        mayHaveLanded = member.mayHaveLanded();
        JsonTree saved = member.saved();
        if (saved == null && (transport.isClosed() || System.nanoTime() - deadlineNanos >= 0)) {
            last = transport.isClosed() ? Problem.closed() : notInTime(edit.table());
            throw giveUp();
        }
        return saved;
    }

    private static Problem notInTime(TableName table) {
        return Problem.noReply("Earlier edits of " + table + " were not answered in time.");
    }

    /** Returns the table whose turn it has taken. Only edits take turns. */
    private @Nullable TableName awaitTurn() throws InterruptedException {
        TableName table = call.edited();
        if (table != null && !transport.editTurns().await(table, deadlineNanos)) {
            last = notInTime(table);
            throw giveUp();
        }
        return table;
    }

    /** Does what is due, and returns how long to wait for an attempt to end. */
    private long advance(long now) {
        if (call.isLengthy() && !open.isEmpty()) {
            List.copyOf(open).forEach(this::watch);
            if (call.idempotencyKey() == null && !open.isEmpty() && now - lastSentNanos > readPatienceNanos) {
                readPatienceNanos *= 2;
                beginAttempt(now);
            }
            return Math.min(patienceNanos, LONGEST_PAUSE_NANOS);
        }
        boolean owedAttempt = tried.size() < (call.isLengthy() ? LENGTHY_ATTEMPTS : 1);
        if (now - deadlineNanos >= 0 && !owedAttempt) {
            throw giveUp();
        }
        if (now - nextAttemptNanos >= 0) {
            send(now);
            return 0;
        }
        return owedAttempt ? nextAttemptNanos - now : Math.min(nextAttemptNanos - now, deadlineNanos - now);
    }

    private void send(long now) {
        endResending();
        if (!open.isEmpty()) {
            boolean failsOver = false;
            if (open.stream().noneMatch(this::isInLine)) {
                open.forEach(silent -> silent.node().suspect());
                failsOver = savesOnlyElsewhere();
                isResending = !failsOver && transport.resends(call).tryTake(call.table());
            }
            if (!isResending && !failsOver) {
                nextAttemptNanos = now + ThreadLocalRandom.current().nextLong(patienceNanos / 2, patienceNanos);
                return;
            }
            patienceNanos *= 2;
        } else if (pauseNanos == LONGEST_PAUSE_NANOS
                && !call.isLengthy()
                && !transport.retries().tryTake()) {
            nextAttemptNanos = now + ThreadLocalRandom.current().nextLong(LONGEST_PAUSE_NANOS / 4);
            return;
        }
        beginAttempt(now);
    }

    /** That is no outage, and an edit that waited for a turn would only stay with a frozen node for longer. */
    private boolean savesOnlyElsewhere() {
        long nanos = transport.options().patience().toNanos();
        return call.edited() != null
                && transport.hasSavingNode()
                && open.stream().noneMatch(silent -> silent.node().hasSavedWithin(nanos));
    }

    private boolean isInLine(Attempt attempt) {
        return call.edited() != null
                && !transport.hasPromptNode()
                && attempt.node()
                        .isWorkingOff(
                                attempt.sentAtNanos(),
                                transport.options().patience().toNanos());
    }

    private void beginAttempt(long now) {
        if (!call.isLengthy()) {
            call.dueAt(deadlineNanos);
        }
        Crew.Turn turn = call.takeTurn(tried);
        HttpNode node = turn == null ? transport.choose(call, tried) : turn.builder;
        Attempt attempt = new Attempt(node, now, transport.attempt(call, node), turn);
        tried.add(node);
        open.add(attempt);
        attempt.reply().whenComplete((reply, failure) -> {
            if (turn != null) {
                turn.end(reply != null && reply.isSuccess());
            }
            ended.add(attempt);
        });
        if (call.isLengthy() && call.idempotencyKey() != null) {
            whereabouts = new Whereabouts(transport, call, node, lostAttempts);
        }
        lastSentNanos = now;
        nextAttemptNanos = now + patienceNanos;
    }

    /** Its reply may have begun just now, as a stream that nobody will read. */
    private static void abandon(Attempt attempt) {
        attempt.reply().cancel(true);
        attempt.reply().thenAccept(reply -> {
            try {
                reply.stream().close();
            } catch (IOException ignored) {
                // The connection is gone either way.
            }
        });
    }

    /** A call gives its turn up when its next attempt is due, so that calls which stay silent don't keep all turns. */
    private void endResending() {
        if (isResending) {
            isResending = false;
            transport.resends(call).end(call.table());
        }
    }

    private void watch(Attempt attempt) {
        Crew.Turn turn = attempt.turn();
        int factor = turn != null && turn.hasOthers() ? PART_FROZEN_FACTOR : HttpNode.FROZEN_FACTOR;
        if (attempt.node().hasFrozen(attempt.sentAtNanos(), patienceNanos, factor)) {
            moveOn(attempt, attempt.node().url() + " stopped answering.");
        } else if (turn != null && turn.isOverdue(2 * patienceNanos) && tried.size() == 1) {
            // Only once, or leaving sound builders could use up the call's attempts.
            moveOn(attempt, attempt.node().url() + " is much slower than the other builders.");
        } else if (whereabouts != null && whereabouts.isLost()) {
            lostAttempts++;
            moveOn(attempt, "No reply from " + attempt.node().url() + ", and no node that answers has the request.");
        }
    }

    private void moveOn(Attempt attempt, String reason) {
        open.remove(attempt);
        abandon(attempt);
        attempt.node().suspect();
        mayHaveLanded = true;
        retryAfter(Problem.noReply(reason), 0);
    }

    /** Returns a success, throws a final failure, or plans a retry and returns null. */
    private @Nullable Response judge(Attempt attempt) {
        Response response;
        try {
            response = attempt.reply().join();
        } catch (CompletionException failure) {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            failIfFileChanged();
            if (Authorities.rejected(cause)) {
                passOver(attempt.node(), untrusted(attempt.node(), cause));
                return null;
            }
            boolean unsent = cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
            mayHaveLanded |= !unsent;
            attempt.node().noteAway();
            retryAfter(
                    Problem.noReply(
                            unsent
                                    ? "Can't connect to " + attempt.node().url()
                                            + ". Check the URL, and that the cluster is up."
                                    : "No reply from " + attempt.node().url() + ": " + cause),
                    0);
            return null;
        }
        if (response.headers().firstValue("Almanac-Slow").isPresent()) {
            attempt.node().noteSlow();
        } else if (response.isSuccess() && call.edited() != null) {
            attempt.node().noteSaved(System.nanoTime() - attempt.sentAtNanos());
        }
        if (response.isSuccess()) {
            if (hasUnsettledAttempt()) {
                call.noteOtherAttempt();
            }
            return call.isStreamed()
                    ? response.watching(transport.connections(), attempt.node(), patienceNanos)
                    : response;
        }
        failIfFileChanged();
        if (response.foreign() && !response.isPassing()) {
            mayHaveLanded = true;
            passOver(attempt.node(), response.problem());
            return null;
        }
        if (response.isRefusal() && (isOfBrokenBody(response) || mayBeOfChangedStream(response))) {
            sendBrokenBodyAgain(response.problem());
            return null;
        }
        if (response.problem().code().equals("tenant_changed")) {
            retryAfter(response.problem(), 0);
            if (!transport.tenantIds().tieAnew(call, last, hasUnsettledAttempt())) {
                throw giveUp();
            }
            return null;
        }
        if (response.isRefusal()) {
            // The right to edit rests on the token alone, which all attempts share.
            boolean barsAll = call.isEdit() && response.problem().code().equals("forbidden");
            throw refusal(response.problem(), !barsAll && hasUnsettledAttempt());
        }
        if (response.problem().code().equals("node_too_small")) {
            lookForLargerNode(attempt.node(), response.problem());
            return null;
        }
        if (response.json().at("/error/stopping").asBoolean(false)) {
            attempt.node().noteAway();
        }
        mayHaveLanded = true;
        retryAfter(response.problem(), response.retryAfterNanos());
        if (last.code().equals("too_many_requests") && call.hasCompanySince(deadlineNanos - allowedNanos)) {
            // Its own upload's other parts are taking the room, and they will end.
            deadlineNanos = System.nanoTime() + allowedNanos;
        }
        // Seconds won't empty a disk, nor bring a version that two copies have already waited for.
        if (last.code().equals("storage_full")
                || last.code().equals("table_damaged")
                || last.code().equals("history_unreadable")
                || (last.code().equals("version_not_reached") && ++copiesBehind == 2)) {
            throw giveUp();
        }
        return null;
    }

    /** Its key may have an outcome. A file goes to its table's builder whichever node gets it, so it is not sent again. */
    private void lookForLargerNode(HttpNode small, Problem problem) {
        last = problem;
        mayHaveLanded = true;
        tooSmall.add(small);
        if (open.isEmpty() && (call.isLengthy() || tooSmall.size() == transport.nodeCount())) {
            throw giveUp();
        }
        if (open.isEmpty()) {
            retryAfter(problem, 0);
        }
    }

    private void failIfFileChanged() {
        Payload file = call.payload();
        Problem flaw = file == null ? null : file.flaw();
        if (file != null && flaw != null) {
            throw refusal(flaw, file.wasSentWhole());
        }
    }

    private static Problem untrusted(HttpNode node, Throwable cause) {
        return Problem.noReply(
                "The certificate of " + node.url() + " is not trusted (" + cause.getMessage()
                        + "). Trust the cluster's CA, with --ca-file or ClientOptions.withTls, and use a host name that the certificate holds.");
    }

    /** Time won't mend a certificate or a proxy's page, so the call ends once each node has had its chance. */
    private void passOver(HttpNode node, Problem problem) {
        node.suspect();
        retryAfter(problem, 0);
        if (++deadEnds >= transport.nodeCount()) {
            throw giveUp();
        }
    }

    private static boolean isOfBrokenBody(Response response) {
        return response.problem().code().equals("digest_mismatch")
                || response.json().at("/error/broken_body").asBoolean(false);
    }

    /** A stream has no checksum, so the cluster takes a retry that was damaged on its way for another file. */
    private boolean mayBeOfChangedStream(Response response) {
        return response.problem().code().equals("idempotency_key_reused")
                && hasUnsettledAttempt()
                && call.hasUncheckedFile();
    }

    /** Damage from the way says nothing of the idempotency key's outcome, which an earlier call may have given it. */
    private void sendBrokenBodyAgain(Problem problem) {
        retryAfter(problem, 0);
        if (wasDamaged) {
            throw giveUp();
        }
        wasDamaged = true;
    }

    private AlmanacClientException refusal(Problem problem, boolean isRetry) {
        last = problem;
        if (hasUnsettledAttempt()) {
            call.noteOtherAttempt();
        }
        RefusedException refused = new RefusedException(problem);
        return Outcome.ofFailure(refused, isRetry) instanceof Outcome.Refused ? refused : giveUp();
    }

    /** Whether another attempt at this write may have been saved, or may be yet. */
    private boolean hasUnsettledAttempt() {
        return call.idempotencyKey() != null && (mayHaveLanded || !open.isEmpty());
    }

    private void retryAfter(Problem problem, long leastNanos) {
        last = problem;
        long jittered = ThreadLocalRandom.current().nextLong(pauseNanos / 2, pauseNanos);
        // Calls that were refused together would otherwise all come back together.
        long asked = leastNanos + ThreadLocalRandom.current().nextLong(leastNanos / 2 + 1);
        nextAttemptNanos = System.nanoTime() + Math.max(asked, jittered);
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    }

    private AlmanacClientException giveUp() {
        String key = call.idempotencyKey();
        return key == null ? new UnavailableException(last) : new OutcomeUnknownException(last, key);
    }
}
