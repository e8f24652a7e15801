package almanac.sync;

import almanac.client.TableName;
import almanac.client.UploadOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads sources.json. */
public final class Sources {
    private static final List<String> S3_FIELDS = List.of("s3_endpoint", "s3_region", "s3_credentials");
    private static final List<String> FIELDS = List.of(
            "table",
            "from",
            "every_seconds",
            "quiet_seconds",
            "verify_seconds",
            "manifest",
            "exclude",
            "options",
            "headers",
            "s3_endpoint",
            "s3_region",
            "s3_credentials");
    private static final List<String> OWN_OPTIONS =
            List.of("source", "if_source", "base", "as_edits", "dry_run", "review", "same_as");
    private static final Duration USUAL_PERIOD = Duration.ofMinutes(5);
    private static final Duration USUAL_VERIFY = Duration.ofDays(1);
    private static final long MAX_SECONDS = 366 * 86_400;
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private Sources() {}

    /** @throws IllegalArgumentException with the first flaw */
    public static List<Source> parse(byte[] file) {
        JsonNode root = tree(file);
        if (!root.path("sources").isArray() || root.size() != 1) {
            throw new IllegalArgumentException(
                    "it must look like {\"sources\": [{\"table\": \"acme/prices\", \"from\": \"s3://exports/prices/\"}]}");
        }
        List<Source> sources = new ArrayList<>();
        Set<TableName> tables = new HashSet<>();
        for (JsonNode entry : root.required("sources")) {
            try {
                Source source = source(entry);
                if (!tables.add(source.table())) {
                    throw new IllegalArgumentException("an earlier source is for " + source.table() + " too");
                }
                sources.add(source);
            } catch (IllegalArgumentException flaw) {
                throw new IllegalArgumentException("source " + (sources.size() + 1) + ": " + flaw.getMessage(), flaw);
            }
        }
        return sources;
    }

    /** The parser's own message may quote a password. */
    private static JsonNode tree(byte[] file) {
        try {
            return JSON.readTree(file);
        } catch (JacksonException flaw) {
            TokenStreamLocation at = flaw.getLocation();
            throw new IllegalArgumentException("it is not valid JSON, or gives a field twice"
                    + (at == null ? "" : ", at line " + at.getLineNr() + ", column " + at.getColumnNr()));
        }
    }

    private static Source source(JsonNode entry) {
        entry.propertyNames().stream()
                .filter(name -> !FIELDS.contains(name))
                .findFirst()
                .ifPresent(name -> {
                    throw new IllegalArgumentException(
                            "it has the unknown field " + name + ". The fields are " + String.join(", ", FIELDS));
                });
        Map<String, String> s3 = new HashMap<>();
        S3_FIELDS.stream().filter(entry::has).forEach(name -> s3.put(name, text(entry.path(name), name)));
        if (!s3.getOrDefault("s3_credentials", "environment").matches("environment|sdk")) {
            throw new IllegalArgumentException("s3_credentials is environment or sdk");
        }
        Map<String, String> headers = new HashMap<>();
        object(entry, "headers").forEachEntry((name, value) -> headers.put(name, text(value, "a header")));
        JsonNode options = object(entry, "options");
        String mode = options.has("mode") ? text(options.path("mode"), "mode") : "replace";
        if (!mode.matches("replace|merge")) {
            throw new IllegalArgumentException("mode is replace or merge");
        }
        Duration every = entry.has("every_seconds") ? seconds(entry, "every_seconds", 1) : USUAL_PERIOD;
        Duration verify = entry.has("verify_seconds") ? seconds(entry, "verify_seconds", 1) : USUAL_VERIFY;
        Source source = new Source(
                TableName.parse(text(entry.path("table"), "table")),
                checked(text(entry.path("from"), "from")),
                entry.has("verify_seconds") ? Collections.min(List.of(every, verify)) : every,
                entry.has("quiet_seconds") ? seconds(entry, "quiet_seconds", 0) : null,
                verify,
                selection(entry),
                mode.equals("merge"),
                uploadOptions(options, Set.of("mode")),
                options.has("duplicates") ? uploadOptions(options, Set.of("mode", "duplicates")) : null,
                headers,
                s3);
        if (source.isPrefix() && Duration.ZERO.equals(source.quiet())) {
            throw new IllegalArgumentException(
                    "quiet_seconds must be at least 1 for a prefix, whose files don't appear all at once");
        }
        if (!source.isPrefix() && !source.selection().equals(Selection.ALL)) {
            throw new IllegalArgumentException("manifest and exclude are for a prefix, such as s3://exports/prices/");
        }
        if (source.isInBucket() && entry.has("verify_seconds")) {
            throw new IllegalArgumentException("verify_seconds is for a URL. A bucket gives new bytes a new tag");
        }
        return source;
    }

    private static Selection selection(JsonNode entry) {
        if (entry.has("exclude") && !entry.path("exclude").isArray()) {
            throw new IllegalArgumentException("exclude must be a list, such as [\"*.metadata\"]");
        }
        return new Selection(
                entry.has("manifest") ? text(entry.path("manifest"), "manifest") : null,
                entry.path("exclude")
                        .valueStream()
                        .map(pattern -> text(pattern, "a pattern of exclude"))
                        .toList());
    }

    private static UploadOptions uploadOptions(JsonNode given, Set<String> leftOut) {
        UploadOptions options = UploadOptions.DEFAULT;
        for (Map.Entry<String, JsonNode> option : given.properties()) {
            String name = option.getKey();
            if (OWN_OPTIONS.contains(name)) {
                throw new IllegalArgumentException("the option " + name + " can't be used in a sync. Leave it out");
            }
            for (JsonNode value : option.getValue().isArray() ? option.getValue() : List.of(option.getValue())) {
                if (!value.isValueNode() || value.isNull()) {
                    throw new IllegalArgumentException(
                            "the option " + name + " must be a text, a number, true, false or a list of texts");
                }
                // The file would only come again, with a base that lies after the write that it was refused for.
                boolean refusesInVain =
                        name.equals("on_conflict") && value.asString().equals("refuse");
                options = leftOut.contains(name) || refusesInVain ? options : options.plus(name, value.asString());
            }
        }
        return options;
    }

    private static String checked(String from) {
        if (from.matches("(?s)s3://[^/]+/.*") || WebAddress.parse(from).isPresent()) {
            return from;
        }
        throw new IllegalArgumentException(
                "from must be s3://bucket/key, s3://bucket/prefix/, or a valid http or https URL");
    }

    private static Duration seconds(JsonNode entry, String name, int least) {
        JsonNode value = entry.path(name);
        if (!value.isInt() || value.intValue() < least || value.intValue() > MAX_SECONDS) {
            throw new IllegalArgumentException(name + " must be a whole number from " + least + " to " + MAX_SECONDS);
        }
        return Duration.ofSeconds(value.intValue());
    }

    private static JsonNode object(JsonNode entry, String name) {
        if (entry.has(name) && !entry.path(name).isObject()) {
            throw new IllegalArgumentException(name + " must be an object");
        }
        return entry.path(name);
    }

    private static String text(JsonNode value, String what) {
        return value.stringValueOpt()
                .orElseThrow(() -> new IllegalArgumentException(what + " must be given as a text"));
    }
}
