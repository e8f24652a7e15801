package almanac.checker.workload;

import almanac.checker.record.DataFile;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Json;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Intent;
import almanac.checker.record.Request.Options;
import almanac.checker.record.Request.Upload;
import almanac.checker.workload.Http.Message;
import almanac.checker.workload.Http.Reply;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Flow;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes the writes that change a whole table: uploads, restores, undos and drops. */
final class Uploader {
    private static final Set<String> ENDED = Set.of("committed", "refused", "aborted");

    /** Under the 5 s after which Java's HTTP client sends a body without the go-ahead. */
    private static final Duration CUT_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HELD_TIMEOUT = Duration.ofMinutes(1);

    private final Session session;
    private final Writes writes;
    private final Listings listings;
    private final Runnable committing;
    private final NightlyFiles nights;

    /** @param committing told when a large upload is about to be staged and committed */
    Uploader(Session session, Writes writes, Listings listings, Runnable committing) {
        this.listings = listings;
        this.session = session;
        this.writes = writes;
        nights = new NightlyFiles(session);
        this.committing = session.profile.stages() ? committing : () -> {};
    }

    void fill(RandomGenerator random) {
        writes.write(random, new Request.Create());
        if (session.profile.settlesAtOnce()) {
            Message message = Message.of("PATCH", session.path(), Map.of("settle_hours", 0));
            writes.settle(random, "", Step.READ, new Request.Settle(0), message);
        }
        writes.write(random, new Upload(file(random, 1, false), Options.NONE, false, true, Intent.COMMIT, Map.of()));
    }

    void change(RandomGenerator random) {
        if (session.profile.drops() && random.nextInt(3) == 0) {
            writes.write(random, new Request.Drop());
            Session.pause(random.nextInt(500));
            if (random.nextBoolean()) {
                writes.write(random, new Request.Create());
                return;
            }
        }
        if (session.profile.equals(Profile.NIGHTLY) && random.nextInt(6) == 0) {
            sendTwice(random);
            return;
        }
        switch (random.nextInt(18)) {
            case 0, 1 -> writes.write(random, new Request.Restore(earlierVersion(random, 60), options(random)));
            case 2 -> writes.write(random, upload(random, random.nextBoolean() ? Intent.DRY_RUN : Intent.BROKEN_FILE));
            case 3, 8 -> cutShort(random, upload(random, random.nextInt(4) > 0 ? Intent.COMMIT : Intent.GIVE_UP));
            case 4, 5, 6, 7 ->
                followUp(
                        random,
                        writes.write(random, upload(random, Intent.COMMIT)).reply());
            case 9 ->
                inParts(
                        random,
                        upload(random, random.nextBoolean() ? Intent.GIVE_UP : Intent.ABORT_AFTER_COMMIT),
                        false);
            case 15, 16, 17 -> review(random, upload(random, random.nextInt(5) > 0 ? Intent.COMMIT : Intent.GIVE_UP));
            default -> inParts(random, upload(random, Intent.COMMIT), random.nextBoolean());
        }
    }

    /**
     * Uploads a nightly file, and stops when most of it is sent.
     *
     * @param alike whether the file is much like the last one
     * @param midway runs meanwhile, unless the request fails sooner
     */
    void holdMidway(RandomGenerator random, boolean alike, Runnable midway) {
        Upload upload = night(random, alike);
        byte[] csv = upload.file().csv(session.keying(), 1, 1);
        int head = (int) (csv.length * random.nextDouble(0.75, 0.98));
        Flow.Publisher<ByteBuffer> rest = connection -> Thread.startVirtualThread(() -> {
            midway.run();
            BodyPublishers.ofByteArray(csv, head, csv.length - head).subscribe(connection);
        });
        BodyPublisher body = BodyPublishers.concat(
                BodyPublishers.ofByteArray(csv, 0, head), BodyPublishers.fromPublisher(rest, csv.length - head));
        String key = writes.newKey();
        Message message =
                new Message("POST", session.path() + writes.route(upload), body, Map.of("Idempotency-Key", key));
        session.call(session.anyNode(random), key, Step.WRITE, upload, message, HELD_TIMEOUT);
        followUp(random, writes.write(random, key, upload).reply());
    }

    /** Uploads a file that nothing should refuse before its commit, and tells when that begins. */
    void sendInParts(RandomGenerator random) {
        inParts(random, new Upload(file(random, 1, false), Options.NONE, false, false, Intent.COMMIT, Map.of()), true);
    }

    /** Uploads a nightly file that is much like the last one. */
    void sendNight(RandomGenerator random) {
        writes.write(random, night(random, true));
    }

    private Upload night(RandomGenerator random, boolean alike) {
        return new Upload(nights.next(random, alike), Options.NONE, false, false, Intent.COMMIT, Map.of());
    }

    /** The second time, the library finds that the table has the file, and sends only its digest. */
    private void sendTwice(RandomGenerator random) {
        DataFile file = nights.next(random, true);
        while (!Library.sendsInOneRequest(file)) {
            file = nights.next(random, true);
        }
        for (Map<String, String> more : List.of(Map.<String, String>of(), more(random, file))) {
            Upload upload = new Upload(file, options(random), false, false, Intent.COMMIT, more);
            followUp(random, writes.writeThroughLibrary(random, upload).reply());
        }
    }

    private void followUp(RandomGenerator random, JsonNode result) {
        if (result.has("version")) {
            Request.UploadEdits edits = new Request.UploadEdits(
                    result.path("upload").asString(), result.path("version").asLong());
            Session.until(Call::settled, _ -> listings.uploadEdits(random, edits));
        }
        if (result.has("version") && !result.path("created").asBoolean() && random.nextInt(4) == 0) {
            Session.pause(random.nextInt(1000));
            long version = result.path("version").asLong();
            writes.write(random, new Request.Undo(result.path("upload").asString(), version));
        }
    }

    private void cutShort(RandomGenerator random, Upload upload) {
        String key = writes.newKey();
        cut(random, key, upload, "POST", writes.route(upload), upload.file().csv(session.keying(), 1, 1));
        if (upload.intent() == Intent.COMMIT) {
            Call call = writes.write(random, key, upload);
            if (!Writes.leavesKeyFree(call)) {
                writes.repeat(random, key, upload, true);
            }
            followUp(random, call.reply());
        }
    }

    /** Breaks off just after a row, where what has arrived looks like a whole file. */
    private void cut(RandomGenerator random, String key, Upload upload, String method, String path, byte[] csv) {
        int length = csv.length / 2;
        while (csv[length - 1] != '\n') {
            length++;
        }
        ByteBuffer half = ByteBuffer.wrap(csv, 0, length);
        // The go-ahead says that the base is recorded, so from then on a retry must keep it.
        AtomicLong goAheadMicros = new AtomicLong(Long.MAX_VALUE);
        // Not ofInputStream, which now and then ends a body as if whole after its stream has thrown.
        Flow.Publisher<ByteBuffer> source = connection -> {
            goAheadMicros.set(session.recorder.nowMicros());
            SubmissionPublisher<ByteBuffer> bytes = new SubmissionPublisher<>(Thread::startVirtualThread, 1);
            bytes.subscribe(connection);
            bytes.submit(half.duplicate());
            Thread.startVirtualThread(() -> {
                Session.pause(100);
                bytes.closeExceptionally(new IOException("Cut short on purpose"));
            });
        };
        boolean asks = method.equals("POST") && random.nextInt(3) > 0;
        BodyPublisher body = random.nextBoolean()
                ? BodyPublishers.fromPublisher(source)
                : BodyPublishers.fromPublisher(source, csv.length);
        Map<String, String> headers = asks
                ? Map.of("Idempotency-Key", key, "Expect", "100-continue")
                : method.equals("POST") ? Map.of("Idempotency-Key", key) : Map.of();
        Message message = new Message(method, session.path() + path, body, headers);
        session.call(session.anyNode(random), key, Step.CUT, upload, node -> {
            Reply reply = session.http.send(node, session.signed(upload, message), CUT_TIMEOUT);
            return reply.status() == 0 && asks ? Reply.of(0, Map.of("go_ahead_micros", goAheadMicros.get())) : reply;
        });
    }

    /** @param waits whether the commit's request waits for the outcome */
    private void inParts(RandomGenerator random, Upload upload, boolean waits) {
        String key = writes.newKey();
        String mode = upload.file().merges() ? "&mode=merge" : "";
        Message open = Message.of("POST", session.path() + "/uploads" + writes.query(upload) + mode)
                .with("Idempotency-Key", key);
        Call opened = writes.settle(random, key, Step.OPEN, upload, open);
        if (opened.status() != 200) {
            return;
        }
        String suffix = "/uploads/" + opened.reply().path("upload").asString();
        String path = session.path() + suffix;
        int parts = random.nextInt(1, 4);
        for (int part = 1; part <= parts; part++) {
            byte[] csv = upload.file().csv(session.keying(), part, parts);
            if (random.nextInt(6) == 0) {
                cut(random, key, upload, "PUT", suffix + "/parts/" + part, csv);
            }
            Message put = new Message("PUT", path + "/parts/" + part, BodyPublishers.ofByteArray(csv), Map.of());
            if (writes.settle(random, key, Step.PART, upload, put).status() != 200) {
                writes.settle(random, key, Step.POLL, upload, Message.of("GET", path));
                return;
            }
            Session.pause(random.nextInt(400));
        }
        if (upload.file().merges() && random.nextBoolean()) {
            overtake(random, upload.file());
        }
        if (random.nextInt(4) == 0) {
            writes.settle(random, key, Step.OPEN, upload, open);
        }
        if (upload.intent() == Intent.GIVE_UP) {
            writes.settle(random, key, Step.ABORT, upload, Message.of("DELETE", path));
        } else {
            followUp(random, commit(random, key, upload, path, parts, waits));
        }
    }

    /** Sends a replace for review, looks up keys in it while others write, and then approves or rejects it. */
    private void review(RandomGenerator random, Upload plain) {
        if (plain.file().merges()) {
            inParts(random, plain, true);
            return;
        }
        Map<String, String> more = new HashMap<>(plain.more());
        more.put("review", "true");
        Upload upload = new Upload(
                plain.file(), plain.options(), plain.overwriteEdits(), plain.allowSchemaChange(), plain.intent(), more);
        String key = writes.newKey();
        BodyPublisher csv = BodyPublishers.ofByteArray(upload.file().csv(session.keying(), 1, 1));
        Message send = new Message("POST", session.path() + writes.route(upload), csv, Map.of("Idempotency-Key", key));
        Call held = writes.settle(random, key, Step.OPEN, upload, send);
        if (held.status() != 200) {
            return;
        }
        String path = session.path() + "/uploads/" + held.reply().path("upload").asString();
        for (int looks = random.nextInt(1, 4); looks > 0; looks--) {
            lookInto(random, key, upload, path);
            Session.pause(random.nextInt(500));
        }
        if (upload.intent() == Intent.GIVE_UP) {
            writes.settle(random, key, Step.ABORT, upload, Message.of("DELETE", path));
            return;
        }
        committing.run();
        Message approve = Message.of("POST", path + "/approve").with("Idempotency-Key", key + "-approve");
        followUp(random, writes.settle(random, key, Step.WRITE, upload, approve).reply());
    }

    private void lookInto(RandomGenerator random, String key, Upload upload, String path) {
        // Most edits are of the first keys.
        List<String> keys = Stream.generate(() -> DataFile.key(
                        random.nextInt(1 + random.nextInt(Math.min(upload.file().span(), 200)))))
                .limit(20)
                .toList();
        Message lookup = Message.of(
                "POST", path + "/lookup", Map.of("keys", session.keying().asked(keys)));
        session.call(session.anyNode(random), key, Step.LOOK, upload, node -> {
            Reply reply = session.http.send(node, lookup, LOOK_TIMEOUT);
            if (reply.status() == 200) {
                ((ObjectNode) reply.json()).set("keys", Json.MAPPER.valueToTree(keys));
            }
            return reply;
        });
    }

    /** Merges other rows for some of the keys of a merge that is open. */
    private void overtake(RandomGenerator random, DataFile slow) {
        DataFile file = new DataFile(slow.seed(), slow.span() / 2, slow.extra(), false, random.nextInt(100), true);
        writes.write(random, new Upload(file, Options.NONE, false, false, Intent.COMMIT, more(random, file)));
    }

    private JsonNode commit(RandomGenerator random, String key, Upload upload, String path, int parts, boolean waits) {
        Message commit = Message.of("POST", path + "/commit" + (waits ? "" : "?wait=false"), Map.of("parts", parts))
                .with("Idempotency-Key", key + "-commit");
        if (waits) {
            committing.run();
            return writes.settle(random, key, Step.WRITE, upload, commit).reply();
        }
        if (writes.settle(random, key, Step.ACCEPT, upload, commit).status() >= 400) {
            return writes.settle(random, key, Step.POLL, upload, Message.of("GET", path))
                    .reply()
                    .path("result");
        }
        if (upload.intent() == Intent.ABORT_AFTER_COMMIT) {
            Session.pause(random.nextInt(1 + upload.file().span() / 200 + 20));
            writes.settle(random, key, Step.ABORT, upload, Message.of("DELETE", path));
        }
        Call ended = Session.until(
                poll -> poll.status() != 200
                        || ENDED.contains(poll.reply().path("state").asString("")),
                _ -> {
                    Call poll = writes.settle(random, key, Step.POLL, upload, Message.of("GET", path));
                    if (poll.reply().path("state").asString("").equals("staging")) {
                        committing.run();
                    }
                    return poll;
                });
        return ended.reply().path("result");
    }

    private Upload upload(RandomGenerator random, Intent intent) {
        boolean reshapes = session.profile.reshapes();
        boolean overwrites = random.nextInt(reshapes ? 4 : 8) == 0;
        DataFile file =
                file(random, random.nextInt(12) == 0 ? 3 : 1, intent != Intent.BROKEN_FILE && random.nextInt(8) == 0);
        if (session.profile.takesMerges() && random.nextInt(3) == 0) {
            file = new DataFile(session.unique(), session.profile.fileSpan(), file.extra(), false).asMerge();
        }
        return new Upload(
                file, options(random), overwrites, reshapes && random.nextInt(6) > 0, intent, more(random, file));
    }

    private DataFile file(RandomGenerator random, int shrunkBy, boolean cut) {
        if (session.profile.equals(Profile.NIGHTLY)) {
            return nights.next(random, random.nextInt(12) > 0);
        }
        int span = session.profile.fileSpan() / shrunkBy;
        String extra = session.profile.reshapes() && random.nextInt(3) > 0
                ? Session.pick(random, DataFile.EXTRA_COLUMNS)
                : null;
        return new DataFile(session.unique(), random.nextInt(span / 2, span), extra, cut);
    }

    private static Map<String, String> more(RandomGenerator random, DataFile file) {
        Map<String, String> more = new HashMap<>();
        if (random.nextInt(3) == 0) {
            more.put("on_clash", Session.pick(random, List.of("edit", "file", "file", "file", "refuse")));
        }
        if (random.nextInt(4) == 0) {
            more.put("allow_shrink", "true");
        }
        if (file.merges()) {
            more.put("delete_column", DataFile.DELETE_COLUMN);
            return more;
        }
        if (random.nextInt(4) == 0) {
            more.put("overwrite_merges", "true");
        }
        if (random.nextInt(8) == 0) {
            more.put("expect_rows", Long.toString(file.digest().rows() + random.nextInt(4) / 3));
        }
        if (file.extra() != null && random.nextInt(3) == 0) {
            more.put("rename", (file.extra().equals("d") ? "e:" : "d:") + file.extra());
        }
        return more;
    }

    private Options options(RandomGenerator random) {
        return switch (random.nextInt(12)) {
            case 0 -> new Options(earlierVersion(random, 2), null);
            case 1 -> new Options(null, "refuse");
            case 2, 3 -> new Options(earlierVersion(random, 20), "rebase");
            default -> Options.NONE;
        };
    }

    private long earlierVersion(RandomGenerator random, int reach) {
        return Math.max(1, session.newestVersion() - random.nextInt(reach));
    }
}
