package almanac.client;

import java.util.List;
import java.util.Optional;

/** A token as a listing shows it, which is without its secret. */
public record TokenSummary(JsonTree json) implements Reply {
    public String id() {
        return json.required("id").asString();
    }

    public Optional<String> name() {
        return json.path("name").stringValueOpt();
    }

    /** Empty for a token that covers every tenant. */
    public Optional<String> tenant() {
        return json.path("tenant").stringValueOpt();
    }

    public String access() {
        return json.required("access").asString();
    }

    /** Empty for a token of release 0.1.0. */
    public Optional<String> created() {
        return json.path("created").stringValueOpt();
    }

    /** Empty if it is for all tables. */
    public List<String> tables() {
        return json.path("tables").valueStream().map(JsonTree::asString).toList();
    }

    public Optional<String> expires() {
        return json.path("expires").stringValueOpt();
    }

    /** The id of the token that made it. Empty if that was the admin's. */
    public Optional<String> madeBy() {
        return json.path("made_by").stringValueOpt();
    }

    /** True from a recovery until {@link Almanac#resumeTokens()}. */
    public boolean suspended() {
        return json.required("suspended").asBoolean();
    }
}
