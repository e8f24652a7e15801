package almanac.cli.table;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.client.AlmanacClientException;
import almanac.client.Enriched;
import almanac.client.EnrichmentPlan;
import almanac.client.Key;
import almanac.client.Rows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lookups that {@code almanac enrich} is given: the plan that they make, the fields that they read, and those that they add. */
final class EventLookups {
    private static final Pattern LOOKUP =
            Pattern.compile("(?:(?<name>[^:=]+):)?(?<table>(?:[^:=/]+/)?(?<own>[^:=/]+))=(?<fields>[^,]+(?:,[^,]+)*)");

    /** The error of a lookup whose key is no plain value. */
    private static final String UNFIT_KEY = "invalid_request";

    /** A lookup's name, and those of the fields that it adds. */
    private record Added(String name, String version, String stale, String row, String error) {
        Added(String name) {
            this(name, name + "_version", name + "_stale", name + "_row", name + "_error");
        }

        List<String> fields() {
            return List.of(version, stale, row, error);
        }
    }

    /** A cell of a key: one of the event's fields, or else a column of an earlier lookup's row. */
    private record Cell(String path, @Nullable Lookup source) {
        /** @param earlier null only if it has no source */
        EventValue of(EventLine event, @Nullable Enriched<EventLine> earlier) {
            if (source == null || earlier == null) {
                return event.value(path);
            }
            return EventValue.ofString(earlier.value(source.answering(earlier), path));
        }
    }

    /**
     * It is two of the plan's lookups: one for the key as it is written, and one for the key with its whole floats as integers.
     *
     * @param ofIntegers the second one's name
     */
    private record Lookup(Added names, String ofIntegers, List<Cell> cells) {
        /** Null if a cell is. */
        @Nullable
        String key(EventLine event, @Nullable Enriched<EventLine> earlier, boolean withIntegers) {
            if (withIntegers && !hasOwn(event, value -> value.integer() != null)) {
                return null;
            }
            List<String> key = new ArrayList<>(cells.size());
            for (Cell cell : cells) {
                EventValue value = cell.of(event, earlier);
                String text = withIntegers && value.integer() != null ? value.integer() : value.text();
                if (text == null) {
                    return null;
                }
                key.add(text);
            }
            return key.size() == 1 ? key.getFirst() : Key.of(key);
        }

        /** The name of the one whose answer counts. */
        String answering(Enriched<EventLine> event) {
            return hasOwn(event.event(), value -> value.integer() != null) && misses(event) ? ofIntegers : names.name();
        }

        /** Whether a miss would say nothing of the table, since its key or an earlier lookup's couldn't be read. */
        boolean isUnfit(Enriched<EventLine> event) {
            for (Cell cell : cells) {
                if (cell.source() != null && cell.source().isUnfit(event)) {
                    return true;
                }
            }
            return hasOwn(event.event(), value -> value.text() == null)
                    || (hasOwn(event.event(), EventValue::mayBeRounded) && misses(event));
        }

        private boolean misses(Enriched<EventLine> event) {
            Rows answer = event.answer(names.name());
            return answer.failure().isEmpty() && !answer.found(0);
        }

        private boolean hasOwn(EventLine event, Predicate<EventValue> test) {
            for (Cell cell : cells) {
                if (cell.source() == null && test.test(event.value(cell.path()))) {
                    return true;
                }
            }
            return false;
        }
    }

    private final List<Lookup> lookups = new ArrayList<>();

    /** The fields that are read, and the objects and lists that they are in. */
    private final Set<String> paths = new HashSet<>();

    private final Set<String> addedFields = new HashSet<>();
    private EnrichmentPlan<EventLine> plan;

    /** @param tenant that of all events, or null if each has its own in that field */
    EventLookups(List<String> written, @Nullable String tenant, String tenantField) {
        if (tenant == null) {
            note(tenantField);
        }
        plan = EnrichmentPlan.byTenant(
                tenant != null ? _ -> tenant : event -> event.value(tenantField).text());
        written.forEach(this::add);
        for (String field : addedFields) {
            if (paths.contains(field)) {
                throw new Failure(
                        Exit.USAGE,
                        "the field " + field
                                + " is read from each event, but a lookup would replace it. Put that lookup"
                                + " before those that read its row, or give it another name, as in NAME:TABLE=FIELD");
            }
        }
    }

    EnrichmentPlan<EventLine> plan() {
        return plan;
    }

    /** Without any fields of these lookups that it had. */
    EventLine read(byte[] line) {
        return new EventScanner(line, paths, addedFields).read();
    }

    /** The code of an event's failure, if it has any. A missing table is none. */
    @Nullable
    String failureOf(Enriched<EventLine> event) {
        for (Lookup lookup : lookups) {
            if (lookup.isUnfit(event)) {
                return UNFIT_KEY;
            }
        }
        return event.failure().map(AlmanacClientException::code).orElse(null);
    }

    Map<String, @Nullable Object> fieldsFor(Enriched<EventLine> event) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (Lookup lookup : lookups) {
            Added names = lookup.names();
            Rows answer = event.answer(lookup.answering(event));
            String error = lookup.isUnfit(event)
                    ? UNFIT_KEY
                    : answer.failure().map(AlmanacClientException::code).orElse(null);
            if (error != null) {
                fields.put(names.error(), error);
                continue;
            }
            if (answer.version() > 0) {
                fields.put(names.version(), answer.version());
            }
            if (answer.stale()) {
                fields.put(names.stale(), true);
            }
            fields.put(names.row(), answer.row(0).orElse(null));
        }
        return fields;
    }

    private void add(String written) {
        Matcher parts = LOOKUP.matcher(written);
        if (!parts.matches()) {
            throw new Failure(
                    Exit.USAGE, "'" + written + "' is not a lookup. Write it like hosts=host or teams=hosts_row.team");
        }
        String name = parts.group(parts.group("name") != null ? "name" : "own");
        List<Cell> cells =
                Stream.of(parts.group("fields").split(",")).map(this::cellOf).toList();
        // No given name has a colon.
        Lookup lookup = new Lookup(new Added(name), name + ":integers", cells);
        boolean isChained = cells.stream().anyMatch(cell -> cell.source() != null);
        String table = parts.group("table");
        for (boolean withIntegers : List.of(false, true)) {
            String step = withIntegers ? lookup.ofIntegers() : name;
            plan = isChained
                    ? plan.thenLookUp(step, table, event -> lookup.key(event.event(), event, withIntegers))
                    : plan.lookUp(step, table, event -> lookup.key(event, null, withIntegers));
        }
        lookups.add(lookup);
        addedFields.addAll(lookup.names().fields());
    }

    private Cell cellOf(String field) {
        for (Lookup earlier : lookups) {
            String row = earlier.names().row() + ".";
            if (field.startsWith(row)) {
                return new Cell(field.substring(row.length()), earlier);
            }
        }
        note(field);
        return new Cell(field, null);
    }

    private void note(String path) {
        paths.add(path);
        for (int end = 1; end < path.length(); end++) {
            if (path.charAt(end) == '.' || path.charAt(end) == '[') {
                paths.add(path.substring(0, end));
            }
        }
    }
}
