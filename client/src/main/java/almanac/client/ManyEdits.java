package almanac.client;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries the edits of one {@link Almanac#edit} to their outcomes, on the caller's thread. Each request has the first of those that are
 * still open, so a table's edits keep their order. A table whose edit was left open rests until the others have had their turn.
 */
final class ManyEdits {
    /** A request of this size is answered before the client loses patience with its node, and fits the smallest. */
    private static final int EDITS_AT_ONCE = 1000;

    private static final int BYTES_AT_ONCE = 1 << 20;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Seconds won't mend these. */
    private static final Set<String> LASTING =
            Set.of("storage_full", "table_damaged", "history_unreadable", "node_too_small");

    private static final class Pending {
        final TableEdit edit;
        final byte[] json;

        /** The tenant's id under which an earlier sending may have saved it. */
        @Nullable
        String earlierTenantId;

        /** The one that this call has added to it. */
        @Nullable
        String tenantId;

        /** Null unless a result has left it open. */
        @Nullable
        Problem leftOpenBy;

        /** Whether a passing failure has tied it to {@link #tenantId}. */
        boolean isTied;

        /** Whether it was in a request whose reply was lost. */
        boolean wasLost;

        @Nullable
        Outcome<Commit> outcome;

        Pending(TableEdit edit) {
            this.edit = edit;
            this.json = edit.json();
        }

        TenantIds.Write write() {
            return new TenantIds.Write(edit.table().tenant(), edit.idempotencyKey());
        }

        /** Whether another sending may have been saved despite that refusal. The right to edit rests on the token, which a request's attempts share. */
        boolean isRetry(Problem refusal) {
            return edit.mayBeSaved()
                    || leftOpenBy != null
                    || (wasLost && !refusal.code().equals("forbidden"));
        }

        void giveUp(Problem last) {
            outcome = new Outcome.Unknown<>(new OutcomeUnknownException(last, edit.idempotencyKey()));
        }
    }

    private final Transport transport;
    private final List<Pending> all;
    private final List<Pending> open;

    /** For the edits that are new. Empty for a tenant whose id isn't to be sent. */
    private final Map<String, Optional<String>> tenantIds = new HashMap<>();

    /** Those that may have saved one of these edits. None of the others may go to the next tenant of that name. */
    private final Set<String> reachedTenants = new HashSet<>();

    /** Those that get no request before the next pause, each with what left it open. */
    private final Map<TableName, Problem> resting = new LinkedHashMap<>();

    /** It is halved while requests are refused for one of their edits, until that one is alone. */
    private int editsAtOnce = EDITS_AT_ONCE;

    ManyEdits(Transport transport, List<TableEdit> edits) {
        this.transport = transport;
        this.all = edits.stream().map(Pending::new).toList();
        this.open = new ArrayList<>(all);
    }

    /** The client's deadline begins anew whenever an edit gets its outcome. */
    List<Outcome<Commit>> send() {
        long allowedNanos = transport.options().deadline().toNanos();
        long deadlineNanos = System.nanoTime() + allowedNanos;
        while (!open.isEmpty()) {
            int before = open.size();
            List<Pending> next = open.stream()
                    .filter(pending -> !resting.containsKey(pending.edit.table()))
                    .limit(editsAtOnce)
                    .toList();
            if (next.isEmpty()) {
                pause(resting.values().iterator().next(), deadlineNanos);
                resting.clear();
                continue;
            }
            send(next);
            open.removeIf(pending -> pending.outcome != null);
            if (open.size() < before) {
                deadlineNanos = System.nanoTime() + allowedNanos;
            }
        }
        all.forEach(this::noteForRetries);
        return all.stream()
                .map(pending -> Objects.requireNonNull(pending.outcome))
                .toList();
    }

    private void noteForRetries(Pending pending) {
        if (!(pending.outcome instanceof Outcome.Refused)) {
            pending.edit.noteMayBeSavedIn(pending.tenantId);
        }
        if (pending.outcome instanceof Outcome.Unknown) {
            transport.tenantIds().leftOpen(pending.write(), pending.tenantId);
        } else if (pending.outcome instanceof Outcome.Committed) {
            transport.tenantIds().settled(pending.write());
        }
    }

    /** Whether a request with so many edits takes another, with which it has so many bytes. */
    static boolean fits(int edits, int bytes) {
        return edits == 0 || (edits < EDITS_AT_ONCE && bytes <= BYTES_AT_ONCE);
    }

    static Call callOf(List<byte[]> edits, String firstKey) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (byte[] edit : edits) {
            body.writeBytes((body.size() == 0 ? "{\"edits\":[" : ",").getBytes(StandardCharsets.UTF_8));
            body.writeBytes(edit);
        }
        body.writeBytes("]}".getBytes(StandardCharsets.UTF_8));
        return Call.writeWithKeysInside("/v1/edits", firstKey)
                .body("application/json", BodyPublishers.ofByteArray(body.toByteArray()))
                .expecting("results");
    }

    /** Sends as many of them as fit. */
    private void send(List<Pending> next) {
        try {
            askForIds(next);
            List<byte[]> first = new ArrayList<>();
            int bytes = 0;
            for (Pending pending : next) {
                byte[] json = tied(pending);
                bytes += json.length;
                if (!fits(first.size(), bytes)) {
                    break;
                }
                first.add(json);
            }
            send(callOf(first, next.get(0).edit.idempotencyKey()), next.subList(0, first.size()));
        } catch (AlmanacClientException failure) {
            open.forEach(pending -> fail(pending, failure));
        }
    }

    private void send(Call call, List<Pending> sent) {
        JsonTree results;
        try {
            results = transport.send(call).json().required("results");
        } catch (AlmanacClientException failure) {
            if (failure.problem().status() != 400 && failure.problem().status() != 413) {
                throw failure;
            }
            noteLost(sent, call.hadOtherAttempt() || !(failure instanceof RefusedException));
            narrowDown(sent, failure);
            return;
        }
        editsAtOnce = Math.min(EDITS_AT_ONCE, 2 * editsAtOnce);
        noteLost(sent, call.hadOtherAttempt());
        for (int index = 0; index < sent.size(); index++) {
            if (results.path(index).has("version")) {
                reachedTenants.add(sent.get(index).edit.table().tenant());
            }
        }
        judge(results, sent);
        // Only now, since a passing failure beside tenant_changed doesn't show that the id was right.
        sent.stream()
                .filter(pending -> pending.isTied)
                .forEach(pending -> reachedTenants.add(pending.edit.table().tenant()));
    }

    private void noteLost(List<Pending> sent, boolean wasLost) {
        for (Pending pending : sent) {
            pending.wasLost |= wasLost;
            if (pending.wasLost) {
                reachedTenants.add(pending.edit.table().tenant());
            }
        }
    }

    /** For a request that was refused for its size or its JSON, of which one edit may be the cause. */
    private void narrowDown(List<Pending> sent, AlmanacClientException ofAll) {
        editsAtOnce = Math.max(1, sent.size() / 2);
        if (sent.size() == 1) {
            Pending alone = sent.get(0);
            if (ofAll.problem().status() == 413) {
                fail(alone, ofAll);
            } else {
                // No node would have taken this JSON.
                alone.outcome = Outcome.ofFailure(ofAll, alone.isRetry(ofAll.problem()));
            }
            if (alone.outcome instanceof Outcome.Unknown) {
                giveUpRestOf(Map.of(alone.edit.table(), ofAll.problem()));
            }
        }
    }

    /** For those tenants of the new edits whose ids this call lacks. */
    private void askForIds(List<Pending> next) {
        Map<String, TenantIds.Write> lacking = new HashMap<>();
        for (Pending pending : next) {
            String tenant = pending.edit.table().tenant();
            if (!pending.edit.namesTenantId()) {
                pending.earlierTenantId = earlierId(pending);
                if (pending.earlierTenantId == null && !tenantIds.containsKey(tenant)) {
                    lacking.putIfAbsent(tenant, pending.write());
                }
            }
        }
        tenantIds.putAll(transport.tenantIds().presentIds(lacking.values()));
    }

    private @Nullable String earlierId(Pending pending) {
        String sent = pending.isTied ? pending.tenantId : pending.edit.sentTenantId();
        return sent != null ? sent : transport.tenantIds().earlierId(pending.write());
    }

    /** Its JSON, with its tenant's id if the token outlives tenants. */
    private byte[] tied(Pending pending) {
        if (pending.edit.namesTenantId()) {
            return pending.json;
        }
        String id = pending.earlierTenantId != null
                ? pending.earlierTenantId
                : tenantIds
                        .getOrDefault(pending.edit.table().tenant(), Optional.empty())
                        .orElse(null);
        pending.tenantId = id;
        return id == null ? pending.json : pending.edit.json(id);
    }

    /** Returns false unless the edit is new, and only had an old id from this client's memory. */
    private boolean tieAnew(Pending pending, Problem changed) {
        String tenant = pending.edit.table().tenant();
        String present = transport.tenantIds().learn(tenant, changed);
        if (present == null
                || pending.tenantId == null
                || pending.earlierTenantId != null
                || reachedTenants.contains(tenant)) {
            return false;
        }
        tenantIds.put(tenant, Optional.of(present));
        return true;
    }

    /** A refusal of a whole request says nothing of other sendings, such as an attempt at a larger node. */
    private static void fail(Pending pending, AlmanacClientException ofAll) {
        if (ofAll instanceof RefusedException refused && !pending.isRetry(refused.problem())) {
            pending.outcome = new Outcome.Refused<>(refused);
        } else {
            pending.giveUp(ofAll.problem());
        }
    }

    private void judge(JsonTree results, List<Pending> sent) {
        Map<TableName, Problem> stuck = new HashMap<>();
        for (int index = 0; index < sent.size(); index++) {
            Pending pending = sent.get(index);
            JsonTree result = results.path(index);
            if (result.has("version")) {
                Commit commit = new Commit(result);
                transport.seen().saw(pending.edit.table(), commit.version());
                pending.outcome = new Outcome.Committed<>(commit);
                continue;
            }
            Problem problem = new Problem(result.required("status").asInt(), result);
            pending.isTied |= Response.isPassing(problem.status());
            if (problem.code().equals("tenant_changed")) {
                if (tieAnew(pending, problem)) {
                    resting.putIfAbsent(pending.edit.table(), problem);
                } else {
                    pending.giveUp(problem);
                }
            } else if (!Response.isPassing(problem.status())) {
                transport
                        .seen()
                        .saw(pending.edit.table(), problem.detail("version").asLong(0));
                pending.outcome = Outcome.ofFailure(new RefusedException(problem), pending.isRetry(problem));
            } else if (LASTING.contains(problem.code()) || stuck.containsKey(pending.edit.table())) {
                stuck.putIfAbsent(pending.edit.table(), problem);
            } else {
                pending.leftOpenBy = problem;
                resting.putIfAbsent(pending.edit.table(), problem);
            }
        }
        giveUpRestOf(stuck);
    }

    /** They mustn't overtake an edit that stays open. */
    private void giveUpRestOf(Map<TableName, Problem> stuck) {
        for (Pending pending : open) {
            Problem problem = stuck.get(pending.edit.table());
            if (problem != null && pending.outcome == null) {
                pending.giveUp(problem);
            }
        }
    }

    private void pause(Problem last, long deadlineNanos) {
        long askedNanos =
                TimeUnit.SECONDS.toNanos(last.detail("retry_after_seconds").asLong(0));
        long nanos = askedNanos + ThreadLocalRandom.current().nextLong(PAUSE_NANOS / 2, PAUSE_NANOS);
        try {
            if (deadlineNanos - System.nanoTime() < nanos) {
                giveUpAll(last);
            } else {
                Waits.of(() -> {
                    TimeUnit.NANOSECONDS.sleep(nanos);
                    return true;
                });
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            giveUpAll(Problem.interrupted());
        }
    }

    private void giveUpAll(Problem last) {
        open.forEach(pending -> pending.giveUp(Objects.requireNonNullElse(pending.leftOpenBy, last)));
        open.clear();
    }
}
