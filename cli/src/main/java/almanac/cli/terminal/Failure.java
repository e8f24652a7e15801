package almanac.cli.terminal;

import almanac.client.AlmanacClientException;
import almanac.client.OutcomeUnknownException;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.server.backup.BackupException;
import almanac.server.config.ClusterException;
import almanac.server.identity.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Ends a command with an exit code and an error in the API's shape, whose message names the cause and the cure. */
public final class Failure extends RuntimeException {
    private final Exit exit;
    private final transient ObjectNode error;

    public Failure(Exit exit, String message) {
        this(
                exit,
                JsonNodeFactory.instance
                        .objectNode()
                        .put("code", exit.name().toLowerCase(Locale.ROOT))
                        .put("message", message));
    }

    public Failure(Exit exit, ObjectNode error) {
        super(error.path("message").asString(""));
        this.exit = exit;
        this.error = error;
    }

    public Exit exit() {
        return exit;
    }

    public ObjectNode error() {
        return error;
    }

    public JsonNode json() {
        return JsonNodeFactory.instance.objectNode().set("error", error);
    }

    /** An earlier run may have saved a write under a key that the user gave, and without an answer that stays open. */
    public Failure underGivenKey(String key) {
        return exit == Exit.UNAVAILABLE ? new Failure(Exit.OUTCOME_UNKNOWN, leftOpen(error.deepCopy(), key)) : this;
    }

    /** Empty for an exception that can only be a bug, which deserves its stack trace. */
    public static Optional<Failure> explain(Throwable thrown) {
        return Optional.ofNullable(
                switch (thrown) {
                    case Failure failure -> failure;
                    case AlmanacClientException e -> new Failure(Exit.of(e), errorOf(e));
                    case ClusterException e -> new Failure(Exit.FAILED, String.valueOf(e.getMessage()));
                    case Refusal e -> new Failure(Exit.FAILED, String.valueOf(e.getMessage()));
                    case BackupException e -> new Failure(Exit.FAILED, String.valueOf(e.getMessage()));
                    case AlmanacException e ->
                        new Failure(
                                e.code() == ErrorCode.UNAVAILABLE ? Exit.UNAVAILABLE : Exit.FAILED,
                                e.problem().message());
                    case IllegalArgumentException e -> new Failure(Exit.USAGE, String.valueOf(e.getMessage()));
                    case IOException e -> new Failure(Exit.FAILED, describe(e));
                    case UncheckedIOException e
                    when e.getCause() != null -> new Failure(Exit.FAILED, describe(e.getCause()));
                    default -> null;
                });
    }

    /** For a command that takes no idempotency key, so that running it again is another write. */
    public static Failure withoutKey(OutcomeUnknownException unknown) {
        String cure = "\nThe write may be saved or not. Look whether it was, before you run the command again.";
        return new Failure(
                Exit.OUTCOME_UNKNOWN,
                errorOf(unknown).put("message", unknown.problem().message() + cure));
    }

    /** A copy of the cluster's error, with the cure in the command line's terms. */
    public static ObjectNode errorOf(AlmanacClientException failure) {
        ObjectNode error = Trees.of(failure.problem().json()).path("error") instanceof ObjectNode sent
                ? sent
                : JsonNodeFactory.instance.objectNode();
        String message = failure.problem().message().replace(" abandon_history=true", " --abandon-history");
        if (failure instanceof OutcomeUnknownException unknown
                && !unknown.code().equals("tenant_changed")) {
            return leftOpen(error.put("message", message), unknown.idempotencyKey());
        }
        if (failure.code().equals("tenant_not_found")) {
            message += "\nMake the tenant with: almanac tenant create NAME";
        }
        return error.put("message", message);
    }

    private static ObjectNode leftOpen(ObjectNode error, String key) {
        String cure = "\nThe write may be saved or not. To settle it, run the command again with --idempotency-key ";
        return error.put("idempotency_key", key)
                .put("message", error.path("message").asString("") + cure + key);
    }

    private static String describe(IOException failure) {
        return switch (failure) {
            case NoSuchFileException e -> e.getFile() + ": no such file or folder";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e -> e.getFile() + " exists already";
            default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
        };
    }
}
