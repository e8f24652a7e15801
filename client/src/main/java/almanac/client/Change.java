package almanac.client;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** A change of one row, or a whole replace, which has neither key nor row. */
public record Change(JsonTree json) implements Authored {
    public long version() {
        return json.required("version").asLong();
    }

    public String operation() {
        return json.required("op").asString();
    }

    public Optional<String> key() {
        return json.path("key").stringValueOpt();
    }

    public Optional<Map<String, String>> row() {
        return Json.row(json.path("row"));
    }

    /** Empty if that is no longer known. */
    public Optional<Instant> time() {
        return json.path("time").stringValueOpt().map(Instant::parse);
    }
}
