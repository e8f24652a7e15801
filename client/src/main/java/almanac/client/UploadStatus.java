package almanac.client;

import java.util.List;
import java.util.Optional;

/** How far an upload has come. */
public record UploadStatus(JsonTree json) implements Reply {
    /** One of {@code open}, {@code building}, {@code staging}, {@code in_review}, {@code committed}, {@code refused} and {@code aborted}. */
    public String state() {
        return json.required("state").asString();
    }

    public long base() {
        return json.required("base").asLong();
    }

    /** Whether a part that was cut short would be committed. */
    boolean trustsItsParts() {
        return json.path("trusts_parts").asBoolean(true);
    }

    boolean merges() {
        return json.path("merges").asBoolean(false);
    }

    boolean hasBackslashEscapes() {
        return json.path("escapes").asBoolean(false);
    }

    /** The numbers of the parts that are durable. */
    public List<Integer> parts() {
        return Json.list(json.path("parts"), JsonTree::asInt);
    }

    public long filesDone() {
        return json.path("progress").path("files_done").asLong(0);
    }

    public long files() {
        return json.path("progress").path("files").asLong(0);
    }

    public Optional<UploadResult> result() {
        return json.hasNonNull("result") ? Optional.of(new UploadResult(json.required("result"))) : Optional.empty();
    }

    public Optional<Problem> error() {
        return json.hasNonNull("error") ? Optional.of(new Problem(0, json)) : Optional.empty();
    }
}
