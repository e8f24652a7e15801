package almanac.client;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/** What a table's description and its line in a list both tell. A list leaves all of it out for a table that can't be read. */
public interface TableActivity extends Reply {
    /** What the tenant's quota counts of it. */
    default OptionalLong bytes() {
        return number("bytes");
    }

    /** The rows that are in a clash now. Beyond 1,000 it is an estimate. Empty while they can't be counted. */
    default OptionalLong clashes() {
        return number("clashes");
    }

    /** When the last replace was committed, be it of the same file again. */
    default Optional<Instant> lastReplace() {
        return time("last_replace");
    }

    /** When a file was last refused. */
    default Optional<Instant> lastRefusal() {
        return time("last_refusal");
    }

    /** It may trail by an hour. */
    default Optional<Instant> lastRead() {
        return time("last_read");
    }

    /** The last that an upload gave: see {@link UploadOptions#source}. */
    default Optional<String> source() {
        return json().path("source").stringValueOpt();
    }

    private OptionalLong number(String field) {
        return json().hasNonNull(field) ? OptionalLong.of(json().required(field).asLong()) : OptionalLong.empty();
    }

    private Optional<Instant> time(String field) {
        return json().path(field).stringValueOpt().map(Instant::parse);
    }
}
