package almanac.engine.upload;

import almanac.engine.catalog.Ids;
import almanac.engine.cluster.Call;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the builders that an upload may have killed. An <em>attempt</em> is one process's work on it, through any outages
 * and takeovers. It counts against the upload only if that process has failed at it, or is gone without a word. Tasks only.
 */
final class Attempts {

    private static final int MOST = 4;

    /** A small upload can't exhaust a builder, so its builders most likely died of something else. */
    private static final int MOST_IF_SMALL = 20;

    private static final long ANSWER_MILLIS = 3000;

    /** Asks a builder for the attempt that its process has made at an upload. */
    @JsonTypeName("own-attempt")
    record Ask(long upload) implements Call<Own> {
        @Override
        public Class<Own> replyType() {
            return Own.class;
        }
    }

    record Own(List<Long> attempts) {}

    private final Node node;
    private final Map<Long, Long> own = new HashMap<>();

    /** For each upload, the attempt whose builder said that it was stopping or cut off, and so didn't die of it. */
    private final Map<Long, Long> excused = new HashMap<>();

    Attempts(Node node) {
        this.node = node;
    }

    void start() {
        node.calls().answer(Ask.class, ask -> {
            Long attempt = own.get(ask.upload());
            return new Own(attempt == null ? List.of() : List.of(attempt));
        });
    }

    void forgetEndedUploads() {
        own.keySet().removeIf(id -> !Upload.isRecorded(node.catalog(), id));
        excused.keySet().removeIf(id -> !Upload.isRecorded(node.catalog(), id));
    }

    void observe(long upload, Upload.Progress progress) {
        if ((node.members().isLeaving(progress.builder()) || node.members().isCutOff(progress.builder()))
                && !progress.attempts().isEmpty()) {
            excused.put(upload, progress.attempts().getLast());
        }
    }

    /** Those that count, as far as this node knows without asking. */
    List<Long> lost(long upload, Upload.Progress progress) {
        return progress.attempts().stream()
                .filter(attempt -> !attempt.equals(own.get(upload)) && !attempt.equals(excused.get(upload)))
                .toList();
    }

    /** The lost attempts, and then this process's. A first takeover asks nobody, since the builder before may be frozen. */
    List<Long> withOwn(Upload upload) {
        List<Long> attempts = new ArrayList<>(lost(upload.id(), upload.progress()));
        if (attempts.size() > 1) {
            List<CompletableFuture<Own>> replies = node.members().with(Role.BUILD).stream()
                    .filter(builder -> attempts.size() >= MOST || node.members().isLive(builder))
                    .map(builder -> node.calls()
                            .send(builder, new Ask(upload.id()), ANSWER_MILLIS)
                            .exceptionally(_ -> new Own(List.of())))
                    .toList();
            replies.forEach(reply -> attempts.removeAll(node.await(reply).attempts()));
        }
        attempts.add(own.computeIfAbsent(upload.id(), _ -> Ids.next(node.scheduler())));
        return attempts;
    }

    /** This process has failed at the upload, so its attempt counts, and its next try is another. */
    void fail(long upload) {
        own.remove(upload);
    }

    /** How many an upload may lose. */
    int allowed(long upload) {
        long bytes = Part.all(node.catalog(), upload).values().stream()
                .map(part -> part.get())
                .mapToLong(part -> part.parsed() == null
                        ? Integer.MAX_VALUE
                        : part.recordBytes() + part.parsed().schemaFile().length())
                .sum();
        return bytes <= node.sizes().smallUploadBytes() ? MOST_IF_SMALL : MOST;
    }
}
